// A server is lost, and its group goes on from a backup, a surviving disk or a standby, as docs/recovery.md says.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { configOf, type Replica, restartAll, type Server } from "./cluster.js";
import type { Dice } from "./dice.js";
import { erase, FAULTS, nameStandby, type Owned, wholeAsOf } from "./faults.js";
import { cut, hasOwnNetwork, ipsOf, wasCutSince } from "./network.js";
import { must, repeated, run } from "./program.js";
import { type Note, now } from "./record.js";

interface Backup {
  directory: string;
  /** It has all that was saved before. */
  start: number;
}

/** A command must work at its first try, unless the network is being cut. */
const despiteCuts = (command: () => Promise<unknown>) => (hasOwnNetwork ? repeated(command) : command());

export class Disasters {
  private backups = 0;

  constructor(
    private readonly root: string,
    private readonly owned: Owned,
    private readonly dice: Dice,
    private readonly note: Note,
  ) {}

  async restore(server: Server): Promise<void> {
    const backup = await this.backUp(server);
    await this.dice.pause(3000);
    await this.destroy(server, backup, this.dice.pick(["restore", "restore", "one surviving disk"]));
  }

  async restoreTwice(server: Server): Promise<void> {
    const backup = await this.backUp(server);
    await this.dice.pause(3000);
    await this.destroy(server, backup, "restore");
    await sleep(2000 + this.dice.below(6000));
    await this.destroy(server, backup, "second restore from one backup");
  }

  /** Commits that were declared lost come back. */
  async restoreEarlierAndThenLater(server: Server): Promise<void> {
    const [earlier, later] = [await this.backUp(server), await this.backUp(server)];
    await this.dice.pause(3000);
    await this.destroy(server, earlier, "restore");
    await sleep(2000 + this.dice.below(6000));
    await this.destroy(server, later, "restore of a later backup");
  }

  /** The standby is struck first, so that it is behind when the authority dies. The old server comes back afterwards. */
  async rescue(lost: Server, standby: Server): Promise<void> {
    const { dice, note } = this;
    const start = await this.standBy(standby);
    let end = 0;
    await restartAll(standby.replicas, async () => {
      await dice.pause(2000);
      await Promise.all(lost.replicas.map((replica) => replica.stop()));
      end = now();
    });
    await dice.pause(2000);
    note({ kind: "loss", start, end, reopening: now() });
    await this.orderRescue(standby);
    await dice.pause(2000);
    await restartAll(lost.replicas, () => {});
    note({ kind: "fault", what: "rescue", start: end, end: now() });
  }

  /** The authority runs on and gives receipts, cut off from every server but from no client. */
  async rescueFromTheLiving(lost: Server, standby: Server, homes: readonly Server[]): Promise<void> {
    const start = await this.standBy(standby);
    let reopening = 0;
    await cut(ipsOf(lost), ipsOf(standby, ...homes), "silent", async () => {
      await this.dice.pause(6000);
      reopening = now();
      await this.orderRescue(standby);
      await sleep(4000 + this.dice.below(8000));
      await Promise.all(lost.replicas.map((replica) => replica.stop()));
    });
    this.note({ kind: "loss", start, end: now(), reopening });
    await restartAll(lost.replicas, () => {});
    this.note({ kind: "fault", what: "rescue from a server that runs on", start: reopening, end: now() });
  }

  /** Twice into one directory. A replica is killed during each. */
  private async backUp(server: Server): Promise<Backup> {
    const [{ dice }, backup] = [this, { directory: join(this.root, `backup-${this.backups++}`), start: 0 }];
    await dice.pause(4000);
    for (let left = 2; left > 0; left--) {
      backup.start = now();
      const killing = dice.pause(100).then(() => restartAll([dice.pick(server.replicas)], () => dice.pause(500)));
      await Promise.all([despiteCuts(() => must("backup", backup.directory, ...configOf(server))), killing]);
    }
    return backup;
  }

  private async destroy(server: Server, { directory, start }: Backup, what: string): Promise<void> {
    const [kept, ...others] = this.dice.shuffled(server.replicas) as [Replica, ...Replica[]];
    const survives = what === "one surviving disk";
    let end = 0;
    let confirmed: Promise<void> | undefined;
    await restartAll(server.replicas, async () => {
      end = now();
      await Promise.all((survives ? others : server.replicas).map(({ data }) => erase(data)));
      if (survives) confirmed = kept.confirm("loss");
      else await must("restore", directory, ...configOf(server), "--replica", `${kept.number}`);
    });
    await confirmed;
    await this.dice.pause(2000);
    this.note({ kind: "loss", start, end, reopening: now() });
    const order = ["server", "reopen", ...configOf(server)];
    await this.perhapsInterrupt(order, server);
    // The witness must have answered first.
    await repeated(() => must(...order));
    this.note({ kind: "fault", what, start: end, end: now() });
  }

  /** Gives a time before which the standby says that it has everything. */
  private async standBy(standby: Server): Promise<number> {
    const [{ owned, dice }, named] = [this, now()];
    await despiteCuts(() => nameStandby(owned, standby, this.note));
    await wholeAsOf(owned);
    await FAULTS[dice.pick(["kill", "pause", "wipe"] as const)](dice.pick(standby.replicas), standby, dice);
    await Promise.all(standby.replicas.map((replica) => replica.serving()));
    // Only a cut may leave a whole copy without a witness, and the manual has the owner look for that.
    if (wasCutSince(named)) await repeated(() => this.showWitness());
    const start = await wholeAsOf(owned);
    if (start === null) throw new Error("the standby's copy did not become whole");
    return start;
  }

  private async showWitness(): Promise<void> {
    const shown = await must("--profile", this.owned.profile, "standby", "show", this.owned.group);
    if (!/^Witness /m.test(shown)) throw new Error(`the standby has no witness: ${shown}`);
  }

  private async orderRescue(standby: Server): Promise<void> {
    const order = ["--profile", this.owned.profile, "rescue", this.owned.group];
    await this.perhapsInterrupt(order, standby);
    await despiteCuts(() => must(...order));
  }

  private async perhapsInterrupt(order: readonly string[], { replicas }: Server): Promise<void> {
    if (this.dice.below(2) === 0)
      await Promise.all([run(...order), this.dice.pause(100).then(() => restartAll(replicas, () => {}))]);
  }
}
