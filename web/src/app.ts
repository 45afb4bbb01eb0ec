// The way in: from the URL's fragment, or the form, to an open group.

import { Forked, type InviteLink, type Keyring, parseLink, Refused, Stopped } from "guildhall";
import { Checks } from "./checks.js";
import { byId, element, ignoreRepeatedClicks, quoted, short } from "./dom.js";
import { Hall } from "./hall.js";
import { Account, loadKey } from "./keyring.js";
import { Keys } from "./keys.js";
import { clearProblem, showProblem } from "./problems.js";
import { outlast } from "./retry.js";
import { askToKeep, KeptGroup, loadGroups, loadName, saveName } from "./storage.js";

interface Home {
  readonly server: string;
  readonly addresses: readonly string[];
  readonly name: string;
}

const VIEW = { mode: "Messages" } as const;
const checks = new Checks();

async function fetchHome(): Promise<Home> {
  const response = await fetch("v1/server");
  if (!response.ok) throw new Error("this server does not say who it is");
  return response.json();
}

function showMe(key: Keyring, home: Home): void {
  const name = element("strong", "", quoted(loadName() || "You"));
  // In a group, this shows the name that the group has.
  name.dataset.key = key.public;
  byId("me").replaceChildren(name, element("small", "", short(key.public), " at home on ", quoted(home.name)));
}

/** Joins by the link, or returns to a group that this browser knows. */
async function enter(key: Keyring, home: Home, name: string, id: string, link: InviteLink | null): Promise<void> {
  const account = new Account(home);
  const client = account.client(name);
  saveName(name);
  showMe(key, home);
  const kept = new KeptGroup(client, id);
  const { group } = kept;
  // Messages are not stored, so each visit starts with the newest. They must still descend from the stored heads.
  group.clearCursors();
  checks.set("invite", "passed", short(id), link ? " from your invite" : " from your last visit");

  const register = () => account.register(client);
  const open = async () => {
    checks.set("chain", "running", "Asking your home");
    await register();
    checks.showChain(await group.locate(link ?? undefined), group);
    checks.set("snapshot", "running", link ? "Joining" : "Resuming");
    return link ? group.join(link, VIEW) : group.resume(VIEW);
  };
  try {
    const session = await outlast(open, (error) =>
      showProblem(error instanceof Stopped ? error : "this group cannot be reached. The page keeps trying"),
    );
    clearProblem();
    askToKeep();
    // The next visit tries again.
    account.list(client, group).catch(() => {});

    // The invite has done its work, and should not stay in the address bar.
    history.replaceState(null, "", `#${id}`);
    byId("welcome").hidden = true;
    await new Hall(kept, key.public, checks, register).follow(session);
  } catch (error) {
    // The group may have given up a former authority's heads, which must not stop the next visit too.
    if (error instanceof Forked) kept.save();
    throw error;
  }
}

function fail(error: unknown): void {
  checks.failRunning();
  if (!byId("hall").hidden) checks.set("tail", "failed", "Stopped");
  showProblem(error);
}

function welcome(key: Keyring, home: Home, fragment: string): void {
  const invite = byId<HTMLTextAreaElement>("invite");
  const name = byId<HTMLInputElement>("name");
  const join = byId<HTMLButtonElement>("join-button");
  byId("welcome").hidden = false;
  name.value = loadName();
  const groups = loadGroups().map((group) =>
    Object.assign(element("a", "", "Return to ", quoted(group.name)), { href: `#${group.id}` }),
  );
  byId("groups").replaceChildren(...groups.map((link) => element("li", "", link)));

  byId("join").addEventListener("submit", async (event) => {
    event.preventDefault();
    clearProblem();
    join.disabled = true;
    try {
      const link = parseLink(invite.value);
      await enter(key, home, name.value.trim(), link.group, link);
    } catch (error) {
      byId("invite-field").hidden = false;
      fail(error);
    }
    join.disabled = false;
  });

  if (!fragment) return;
  checks.set("invite", "running");
  const link = parseLink(fragment);
  checks.set("invite", "passed", short(link.group), " from your invite");
  invite.value = fragment;
  byId("invite-field").hidden = true;
  byId("greeting").textContent = "You are invited";
  name.focus();
}

/** Some programs percent-encode a link as they pass it on. */
function readFragment(): string {
  return location.hash
    .slice(1)
    .replace(/%([0-9a-f]{2})/gi, (_, code) => String.fromCharCode(Number.parseInt(code, 16)));
}

async function start(): Promise<void> {
  addEventListener("hashchange", () => location.reload());
  ignoreRepeatedClicks();
  const key = loadKey();
  const home = await fetchHome();
  showMe(key, home);
  new Keys(new Account(home));
  const fragment = readFragment();
  if (!loadGroups().some(({ id }) => id === fragment)) return welcome(key, home, fragment);
  try {
    await enter(key, home, loadName(), fragment, null);
  } catch (error) {
    if (!(error instanceof Refused && byId("hall").hidden)) throw error;
    checks.set("snapshot", "waiting", "Refused");
    showProblem(error);
    welcome(key, home, "");
  }
}

start().catch(fail);
