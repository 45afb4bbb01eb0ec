// The way in: from the URL's fragment, or the form, to an open group.

import {
  type Client,
  Forked,
  type Group,
  type InviteLink,
  LIMITS,
  parseLink,
  Refused,
  Stopped,
  Unreachable,
} from "guildhall";
import { Checks } from "./checks.js";
import { ask, labelled } from "./dialog.js";
import { byId, element, ignoreRepeatedClicks, nameField, quoted, short } from "./dom.js";
import { Hall } from "./hall.js";
import { Account, type Home, reloadOnOtherKey } from "./keyring.js";
import { Keys } from "./keys.js";
import { LostCommits, listed } from "./lost.js";
import { publicKeyField, showMe } from "./me.js";
import { describeLoss, lastCopied } from "./notices.js";
import { Preview } from "./preview.js";
import { clearProblem, needsToken, showProblem } from "./problems.js";
import { outlast } from "./retry.js";
import { askToKeep, KeptGroup, loadGroup, loadGroups, loadName, recoverGroups, saveName } from "./storage.js";
import { openKeys } from "./stored-keys.js";
import { SCREEN_MESSAGES } from "./timeline.js";
import { Unread } from "./unread.js";

const VIEW = { mode: "Messages", screen: SCREEN_MESSAGES, newestFirst: true } as const;
/** An opening that takes longer is told of, long before it fails. */
const SLOW_MS = 1500;
const checks = new Checks();

/** Whoever serves the page names the home. A server names itself. */
async function fetchHome(): Promise<Home> {
  const response = await fetch("v1/server").catch(() => null);
  if (response?.status === 404) throw new Error("this copy of the page names no home: it lacks the file v1/server");
  const home = response?.ok && (await response.json().catch(() => null));
  if (!home) throw new Unreachable([]);
  return { ...home, web: home.web ?? new URL(".", location.href).href };
}

/** Joins by the link, or returns to a group that this browser knows. */
async function enter(account: Account, keys: Keys, id: string, link: InviteLink | null): Promise<void> {
  const client = account.client(loadName());
  const kept = await KeptGroup.open(client, id, link);
  const { group } = kept;
  // Messages are not stored, so each visit starts with the newest. They must still descend from the stored heads.
  group.clearCursors();
  checks.set("invite", "passed", short(id), link ? " from your invite" : " from your last visit");

  const open = async () => {
    checks.set("chain", "running", "Asking your home");
    await account.registerUnlessSilent(client).catch(async (error: unknown) => {
      if (!needsToken(error) || !(await askForToken(account, client))) throw error;
    });
    checks.set("snapshot", "running", link ? "Joining" : "Resuming");
    const opening = link ? group.join(link, VIEW) : group.resume(VIEW);
    return opening.finally(() => group.chain && checks.showChain(group.chain, group));
  };
  const slow = setTimeout(
    () =>
      byId("opening").replaceChildren("This group has not answered yet. The page keeps trying.", ...waitingIn(group)),
    SLOW_MS,
  );
  try {
    const session = await outlast(open, (error) =>
      showProblem(
        error instanceof Stopped ? error : "this group cannot be reached. The page keeps trying",
        ...waitingIn(group),
      ),
    ).finally(() => clearTimeout(slow));
    clearProblem();
    askToKeep();
    kept.name = session.snapshot.streams[0]?.state.settings.name;
    // A browser that was restored from the phrase has no name yet.
    if (!loadName()) saveName(session.snapshot.streams[0]?.member.profile.name ?? "");
    await kept.setEnd(null);
    // The next visit tries again.
    account.list(client, group).catch(() => {});

    // The invite has done its work, and should not stay in the address bar.
    history.replaceState(null, "", `#${id}`);
    byId("welcome").hidden = true;
    showMe(account.home, keys, group);
    await new Hall(kept, client, account, checks).follow(session);
  } catch (error) {
    if (account.isReplacing) return;
    // The group may have given up a former authority's heads, which must not stop the next visit too.
    if (error instanceof Forked) await kept.save();
    if (link || !(error instanceof Refused && error.refusal === "NoAccess")) throw error;
    // The authority gives all outsiders one answer, so only this browser can know of a ban.
    if (kept.end === "banned") throw new Refused("Banned");
    const [lost, copied] = [new LostCommits(group, () => kept.save()), lastCopied(group.chain)];
    if (lost.hasJoin && copied) throw new JoinLost(lost, copied);
    await kept.setEnd("out");
    throw error;
  }
}

/** The refusal of a user whose join a loss may have taken. */
class JoinLost extends Refused {
  constructor(
    private readonly lost: LostCommits,
    private readonly copied: number,
  ) {
    super("NoAccess");
  }

  show(): void {
    this.lost.draw();
    showProblem("you are not a member here", ` ${describeLoss(this.copied)}`);
    byId("groups").before(this.lost.root);
  }
}

/** Names what waits in the outbox, for as long as the group is not on screen. */
function waitingIn({ outbox }: Group): (Node | string)[] {
  const waiting = outbox.items().flatMap(({ status, content }) => (status === "Waiting" && content ? [content] : []));
  return waiting.length > 0 ? [" Waiting to be sent: ", ...listed(waiting)] : [];
}

function askForToken(account: Account, client: Client): Promise<boolean> {
  const token = Object.assign(element("input", ""), {
    required: true,
    autocomplete: "off",
    autocapitalize: "off",
    spellcheck: false,
  });
  const words = element("div", "", quoted(account.home.name), " takes new users only with a token from its operator.");
  return ask("You need a token", [words, labelled("Registration token", token)], "Register", () =>
    account.register(client, token.value.trim()),
  );
}

function fail(error: unknown): void {
  checks.failRunning();
  if (!byId("hall").hidden) checks.set("tail", "failed", "Stopped");
  showProblem(error);
}

function welcome(account: Account, keys: Keys, fragment: string): void {
  const invite = byId<HTMLTextAreaElement>("invite");
  const name = nameField(byId<HTMLInputElement>("name"), LIMITS.labelBytes);
  const join = byId<HTMLButtonElement>("join-button");
  byId("welcome").hidden = false;
  byId("public-key").append(publicKeyField());
  name.value = loadName();
  const groups = loadGroups().filter(({ end }) => !end);
  void new Unread(account.client(), account.home.web, byId("groups")).start();
  const preview = new Preview(account, loadGroups().length > 0);
  if (groups.length > 0) byId("greeting").textContent = "Welcome back";

  byId("join").addEventListener("submit", async (event) => {
    event.preventDefault();
    clearProblem();
    preview.stop();
    join.disabled = true;
    try {
      const link = parseLink(invite.value);
      saveName(name.value.trim());
      await enter(account, keys, link.group, link);
    } catch (error) {
      byId("invite-field").hidden = false;
      fail(error);
    }
    join.disabled = false;
  });

  /** A join does not change a member's name, so they are not asked for one. */
  const fitForm = () => {
    const link = linkIn(invite.value);
    name.disabled = groups.some(({ id }) => id === link?.group);
    byId("name-field").hidden = name.disabled;
    // A link to a circle alone shows nothing.
    const isToGroup = link && (link.pass?.proofs[0]?.stream ?? link.invites[0]?.[0]) === link.group;
    void preview.show(isToGroup && !name.disabled ? link : null);
  };
  invite.addEventListener("input", () => {
    clearProblem();
    fitForm();
  });

  if (!fragment) return;
  // A bookmark, in a browser that has lost its data.
  if (/^[0-9a-f]{64}$/.test(fragment))
    throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");
  checks.set("invite", "running");
  const link = parseLink(fragment);
  checks.set("invite", "passed", short(link.group), " from your invite");
  invite.value = fragment;
  fitForm();
  byId("invite-field").hidden = true;
  byId("greeting").textContent = name.disabled ? "You are in this group already" : "You are invited";
  (name.disabled ? join : name).focus();
}

function linkIn(pasted: string): InviteLink | null {
  try {
    return parseLink(pasted);
  } catch {
    return null;
  }
}

/** Some programs percent-encode a link as they pass it on. */
function readFragment(): string {
  return location.hash
    .slice(1)
    .replace(/%([0-9a-f]{2})/gi, (_, code) => String.fromCharCode(Number.parseInt(code, 16)));
}

async function start(): Promise<void> {
  // Only a header can forbid frames, and a host of static files may send none.
  if (top !== self) throw new Error("this page does not run inside another");
  addEventListener("hashchange", () => location.reload());
  // Such as a save that finds no room.
  addEventListener("unhandledrejection", ({ reason }) => showProblem(reason));
  ignoreRepeatedClicks();
  await openKeys();
  await recoverGroups();
  reloadOnOtherKey();
  const account = new Account(
    await outlast(fetchHome, () => showProblem("this site cannot be reached. The page keeps trying")),
  );
  clearProblem();
  const [keys, fragment] = [new Keys(account), readFragment()];
  showMe(account.home, keys);
  if (!loadGroup(fragment)) return welcome(account, keys, fragment);
  try {
    await enter(account, keys, fragment, null);
  } catch (error) {
    if (!(error instanceof Refused && byId("hall").hidden)) throw error;
    checks.set("snapshot", "waiting", "Refused");
    if (error instanceof JoinLost) error.show();
    else showProblem(error);
    welcome(account, keys, "");
  }
}

start().catch(fail);
