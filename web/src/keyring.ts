// This browser's keys, and what is done with them. `keys.ts` has what the user sees of it.

import {
  Client,
  Declined,
  type Group,
  KeyError,
  Keyring,
  Phrase,
  type Server,
  type Untold,
  WebTransport,
} from "guildhall";
import { outlast } from "./retry.js";
import { KeptGroup, loadGroup, loadGroups } from "./storage.js";
import { amend, KEYS, load, store, withPhrase } from "./stored-keys.js";

export function loadKey(): Keyring {
  return Keyring.import(load().keyring);
}

/** Tabs share an outbox, so one that went on with a replaced key would have the others' messages refused too. */
export function reloadOnOtherKey(): void {
  const nameOf = ({ public: user, keys }: Keyring) => `${user} ${keys.number}`;
  const own = nameOf(loadKey());
  addEventListener("storage", ({ key }) => key === KEYS && nameOf(loadKey()) !== own && location.reload());
}

export function unsavedPhrase(): string | undefined {
  return load().unsaved;
}

function savedGroups(client: Client): Promise<Group[]> {
  return Promise.all(loadGroups().map(async ({ id }) => (await KeptGroup.open(client, id)).group));
}

function throwIfUntold({ home, groups }: Untold): void {
  if (groups.size > 0)
    throw new Error(`${groups.size} of your groups did not take the change, and your earlier key may still work there`);
  if (home) throw home;
}

export interface Home extends Server {
  readonly name: string;
  readonly web: string;
}

/** How long a visit waits for its registration. */
const REGISTRATION_MS = 3000;

/** The user's account at the home that this page names. */
export class Account {
  private readonly options: {
    readonly home: Server;
    readonly transport: WebTransport;
  };
  /** This tab is ending the key that its open group still uses. */
  isReplacing = false;

  constructor(readonly home: Home) {
    this.options = { home, transport: new WebTransport() };
  }

  client(name = ""): Client {
    // If the home has no list any more, it has lost one, which may have had other browsers' groups.
    const [key, isListed] = [loadKey(), Boolean(load().listed)];
    return new Client({
      ...this.options,
      key,
      name,
      protectsOwnership: !unsavedPhrase(),
      // Each group of a bound id's follows the home, listed or not.
      mayLackGroups: isListed && !key.isBound,
      isFirstHome: !isListed,
    });
  }

  /** A user who came by their phrase may have another handle here. */
  async register(client: Client, token?: string): Promise<void> {
    await client.register(handleOf(client), token).catch((error: unknown) => {
      if (!(error instanceof Declined && error.problem.kind === "HandleTaken")) throw error;
    });
  }

  /** A silent home must not keep the user from their group, so the registration then goes on beside the visit. */
  async registerUnlessSilent(client: Client): Promise<void> {
    const patience = new Promise((resolve) => setTimeout(resolve, REGISTRATION_MS));
    await Promise.race([outlast(() => this.register(client)), patience]);
  }

  /** Has the home list `group` and all others for the phrase. It may have been restored since the last time. */
  async list(client: Client, group: Group): Promise<void> {
    if (!client.keyring.certificate) return;
    await client.deposit(handleOf(client), [group, ...(await savedGroups(client))]);
    if (!load().listed) await amend({ listed: true });
  }

  async addPhrase(): Promise<void> {
    const old = load();
    await store(withPhrase(loadKey().withRecovery()));
    const client = this.client();
    // Each group keeps the first that it hears of, so a second device must not spread another.
    await client.deposit(handleOf(client), []).catch(async (error: unknown) => {
      if (error instanceof KeyError) await store(old);
      throw error;
    });
    throwIfUntold(await client.announceKeys(await savedGroups(client)));
  }

  /** Takes the phrase out of this browser, once the home is known to have what it needs. */
  async confirmSaved(typed: string): Promise<void> {
    const client = this.client();
    const { server, addresses = [] } = this.home;
    const keyring = client.keyring.unlocked(Phrase.parse(typed)).atHome({ server, addresses });
    await this.register(client);
    await client.deposit(handleOf(client), await savedGroups(client));
    await amend({ keyring: keyring.export(), unsaved: undefined, listed: true });
  }

  /** Once the key has changed, what is left undone is stored, for the next load of the page to show. */
  async replaceKey(typed: string, isAllListed: boolean, givenUp: readonly string[]): Promise<void> {
    const old = this.client().withKeys(loadKey().unlocked(Phrase.parse(typed)));
    const saved = await savedGroups(old);
    const { client, groups } = await (isAllListed ? old.replacementOfAll(saved) : old.replacement(saved));
    await store({ keyring: client.keyring.export(), listed: true, unfinished: { groups: [], isInDoubt: true } });
    this.isReplacing = true;
    const untold = await client.announceKeys(groups);
    const missed = [...untold.groups.keys()].map((id) => ({ id, name: loadGroup(id)?.name || id.slice(0, 8) }));
    const gone = missed.filter(({ id }) => givenUp.includes(id));
    const [left, isInDoubt] = [missed.filter((group) => !gone.includes(group)), untold.home !== null];
    await amend({
      gone,
      news: isInDoubt || left.length > 0 ? undefined : "replaced",
      unfinished: isInDoubt || left.length > 0 ? { groups: left, isInDoubt } : undefined,
    });
    await keepAll(client, groups.slice(saved.length));
  }

  async restore(typed: string): Promise<void> {
    const [{ client, groups, gap }, old] = [await Client.recover(Phrase.parse(typed), this.options), loadKey()];
    const isSame = old.public === client.keyring.public;
    if (!isSame && loadGroups().length > 0)
      throw new Error("this browser holds another member, who would be lost; use another browser profile");
    // The home may not have heard of this browser's latest key.
    const keyring = (isSame && old.keys.number > client.keyring.keys.number ? old : client.keyring).export();
    await store({
      keyring,
      listed: true,
      news: gap ? "partial" : undefined,
      unfinished: keyring === load().keyring ? load().unfinished : undefined,
    });
    await keepAll(client, groups);
  }
}

async function keepAll(client: Client, groups: readonly Group[]): Promise<void> {
  const keep = async (group: Group) => {
    const snapshot = await group.snapshot().catch(() => null);
    const kept = await KeptGroup.open(client, group.id);
    kept.group.merge(group.save());
    kept.name = snapshot ? snapshot.streams[0]?.state.settings.name : (kept.name ?? group.id.slice(0, 8));
    await kept.save();
  };
  await Promise.all(groups.map(keep));
}

function handleOf({ keyring }: Client): string {
  return `web-${keyring.public.slice(0, 16)}`;
}
