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
import { KeptGroup, loadGroups } from "./storage.js";

interface Stored {
  readonly keyring: string;
  /** The phrase, until the user has shown that they have it elsewhere. */
  readonly unsaved?: string | undefined;
  /** The groups that the home has listed under these keys. */
  readonly listed?: string;
}

function load(): Stored {
  const [text, first] = [localStorage.getItem("guildhall.keys"), localStorage.getItem("guildhall.key")];
  if (text) return JSON.parse(text);
  return first ? { keyring: first } : storeNew(Keyring.generate());
}

function store(stored: Stored): Stored {
  localStorage.setItem("guildhall.keys", JSON.stringify(stored));
  return stored;
}

function storeNew(keyring: Keyring): Stored {
  return store({ keyring: keyring.export(), unsaved: keyring.phrase?.words() });
}

export function loadKey(): Keyring {
  return Keyring.import(load().keyring);
}

/** Tabs share an outbox, so one that went on with a replaced key would have the others' messages refused too. */
export function reloadOnOtherKey(): void {
  const nameOf = ({ public: user, keys }: Keyring) => `${user} ${keys.number}`;
  const own = nameOf(loadKey());
  addEventListener("storage", ({ key }) => key === "guildhall.keys" && nameOf(loadKey()) !== own && location.reload());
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
    readonly asksBeforeRepeating: true;
  };

  constructor(readonly home: Home) {
    this.options = { home, transport: new WebTransport(), asksBeforeRepeating: true };
  }

  client(name = ""): Client {
    return new Client({ ...this.options, key: loadKey(), name, protectsOwnership: !unsavedPhrase() });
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

  /** Has the home list `group` and all others for the phrase, unless it has. */
  async list(client: Client, group: Group): Promise<void> {
    const listed = [...new Set([group.id, ...loadGroups().map(({ id }) => id)])].sort().join();
    if (load().listed === listed || !client.keyring.certificate) return;
    await client.deposit(handleOf(client), [group, ...(await savedGroups(client))]);
    store({ ...load(), listed });
  }

  async addPhrase(): Promise<void> {
    const old = load();
    storeNew(loadKey().withRecovery());
    const client = this.client();
    // Each group keeps the first that it hears of, so a second device must not spread another.
    await client.deposit(handleOf(client), []).catch((error: unknown) => {
      if (error instanceof KeyError) store(old);
      throw error;
    });
    throwIfUntold(await client.announceKeys(await savedGroups(client)));
  }

  /** Takes the phrase out of this browser, once the home is known to have what it needs. */
  async confirmSaved(typed: string): Promise<void> {
    const client = this.client();
    client.keyring.unlocked(Phrase.parse(typed));
    await this.register(client);
    await client.deposit(handleOf(client), await savedGroups(client));
    store({ ...load(), unsaved: undefined });
  }

  async replaceKey(typed: string): Promise<void> {
    const old = this.client().withKeys(loadKey().unlocked(Phrase.parse(typed)));
    const { client, groups } = await old.replacement(await savedGroups(old));
    store({ keyring: client.keyring.export() });
    throwIfUntold(await client.announceKeys(groups));
  }

  async restore(typed: string): Promise<void> {
    const [{ client, groups }, old] = [await Client.recover(Phrase.parse(typed), this.options), loadKey()];
    const isSame = old.public === client.keyring.public;
    if (!isSame && loadGroups().length > 0)
      throw new Error("this browser holds another member, who would be lost; use another browser profile");
    // The home may not have heard of this browser's latest key.
    store({ keyring: (isSame && old.keys.number > client.keyring.keys.number ? old : client.keyring).export() });
    const keep = async (group: Group) => {
      const snapshot = await group.snapshot().catch(() => null);
      const kept = await KeptGroup.open(client, group.id);
      kept.group.merge(group.save());
      kept.name = snapshot ? snapshot.streams[0]?.state.settings.name : (kept.name ?? group.id.slice(0, 8));
      await kept.save();
    };
    await Promise.all(groups.map(keep));
  }
}

function handleOf({ keyring }: Client): string {
  return `web-${keyring.public.slice(0, 16)}`;
}
