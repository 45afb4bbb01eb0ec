// For each rule, one or more changes to a good record, each of which the rule must notice.

import { isInUse, type Model } from "./model.js";
import { type Fact, only, SHORT_DIGITS } from "./record.js";
import type { RuleName } from "./rules.js";
import { keptPages, keptRemovals } from "./rules-channels.js";
import { textsOf } from "./rules-texts.js";

/** It changes `facts`, a copy of what `model` was made from. */
type Doctor = (facts: Fact[], model: Model) => void;

/** The run was too thin to try a rule on. */
export class NoCase extends Error {}

function some<T>(found: T | undefined | null): T {
  if (found === undefined || found === null) throw new NoCase();
  return found;
}

const receipted = (facts: Fact[]) => some(only(facts, "write").findLast(({ receipt, salt }) => receipt && salt));
const fullPage = (facts: Fact[]) => some(only(facts, "page").find(({ slots }) => slots.length > 2));
const wideSnapshots = (facts: Fact[]) => only(facts, "snapshot").filter(({ streams }) => streams.length > 4);
const liveMessage = (facts: Fact[]) =>
  some(some(only(facts, "history")[0]).slots.find(({ entry }) => entry?.deed.mark));
const groupWide = (facts: Fact[]) => some(only(facts, "history").find(({ group, stream }) => group === stream));
const contacts = (facts: Fact[]) => some(groupWide(facts).slots.find(({ entry }) => entry?.deed.kind === "Home"));
const stranger = "00".repeat(32);

function purgedMessage({ marks }: Model) {
  const [mark, place] = some([...marks].find(([, { stream, position }]) => stream.purgedAt[position] !== Infinity));
  return { mark, ...place };
}

function strippedText(model: Model) {
  return some([...textsOf(model).values()].find(({ strippedAt }) => strippedAt !== Infinity));
}

function queuedInLobby(facts: Fact[]) {
  const [items, { stream }] = [only(facts, "queued"), some(only(facts, "history")[0])];
  return items.filter((it) => it.store === items[0]?.store && it.stream === stream);
}

function shownToALastApp(facts: Fact[]) {
  const { reader } = some(only(facts, "lastApp").find(({ isLight }) => !isLight));
  return some(only(facts, "shown").findLast((it) => it.reader === reader && it.slots.length > 0));
}

/** A visitor's page whose head no loss has taken. */
function channelPage(facts: Fact[], history: Fact<"channel">["history"]) {
  const { stream } = some(only(facts, "channel").find((it) => it.history === history));
  return some(keptPages(facts).findLast(({ values, slots }) => values.stream === stream && slots.length > 2));
}

function drop(facts: Fact[], unwanted: readonly Fact[]): void {
  for (const fact of unwanted) facts.splice(facts.indexOf(fact), 1);
}

function mistrial(facts: Fact[], setting: string, outcome = "served"): void {
  some(only(facts, "trial").find((trial) => trial.setting === setting)).outcome = outcome;
}

export const DOCTORS: Record<RuleName, Doctor | Doctor[]> = {
  nothingFalseIsAccepted(facts) {
    const { got } = some(only(facts, "ordeal").find(({ act, error }) => ["history", "tail"].includes(act) && !error));
    got.splice(1, 1);
  },
  usersGetAroundALyingHome(facts) {
    some(only(facts, "ordeal")[0]).error = "Unreachable";
  },
  aHomeReadsOnlyAsItsMembers(facts) {
    mistrial(facts, "past a kick", "read");
  },
  whatAHomeKeepsObeysTheAuthority(facts) {
    mistrial(facts, "after a purge", "shown");
  },
  rivalBranchesMoveNobody(facts) {
    some(only(facts, "trial").find(({ story }) => story === "rival")).outcome = "a false one";
  },
  usersGetInOnceStrangersLeave(facts) {
    // A run in which nobody was kept out has shown nothing.
    some(only(facts, "admitted").find(({ who, afterMs }) => who.includes("trying") && afterMs > 0)).afterMs = 5001;
  },
  aRebuiltPastIsRefused(facts) {
    mistrial(facts, "a rebuilt past, for a member who holds an earlier head", "taken");
  },
  noGroupIsStranded(facts) {
    // A run that never met this moment has shown nothing of it.
    some(only(facts, "fault").find(({ what }) => what.endsWith("on a promise alone")));
    mistrial(facts, "after a fault at the switch", "no server answered");
  },
  aHomeUsesUpNoUsersShare(facts) {
    mistrial(facts, "a page, direct", "Unreachable");
  },
  replaysChangeNothing(facts) {
    some(only(facts, "trial").find(({ story }) => story === "replay")).outcome = "1 more commits";
  },
  aFormerAuthorityIsPowerless(facts) {
    some(only(facts, "trial").find(({ story }) => story === "former")).outcome = "a false one";
  },
  powerCutsLoseNothing(facts) {
    mistrial(facts, "an untidy end of all three logs", "commits are lost");
  },
  greedHoldsUpNobody(facts) {
    some(only(facts, "greed")[0]).peakMiB = 2048;
  },
  upgradesKeepEverything(facts) {
    some(only(facts, "kept")[0]).after.splice(7, 1);
  },
  oldRightsStayAsTheyWere(facts) {
    mistrial(facts, "a banned moderator's old link", "exit 0");
  },
  strangersLearnOfNoStream(facts, { streams }) {
    some(only(facts, "write").find(({ stream, refusal }) => !streams.has(stream) && refusal === "NoAccess")).refusal =
      "NotMember";
  },
  lootIsItsMembersOwn(facts, { streams }) {
    // The creation of a circle that it did get commits of, which lies below every member's floor.
    const loot = some(only(facts, "loot").find(({ runs }) => streams.get(runs[0]?.stream ?? "")?.isCircle));
    loot.runs = [{ ...some(loot.runs[0]), start: 0, count: 1 }];
  },
  receiptsKept(facts) {
    const { stream, receipt } = receipted(facts);
    some(only(facts, "history").find((history) => history.stream === stream)).slots.length = some(receipt).position;
  },
  repeatsLandOnce(facts) {
    const write = receipted(facts);
    facts.push({ ...write, receipt: { id: stranger, position: some(write.receipt).position + 1 } });
  },
  noRefusalAfterReceipt(facts) {
    const { receipt: _, ...write } = receipted(facts);
    facts.push({ ...write, start: write.end + 1, refusal: "NoAccess" });
  },
  refusedIsNotSaved(facts) {
    some(only(facts, "write").find(({ receipt, deed }) => receipt && deed.kind === "Offer")).refusal = "Banned";
  },
  refusalsAreTrue: [
    (facts) => {
      receipted(facts).refusal = "Misplaced";
    },
    function outdateALeaveThatIsLaterThanEveryJoin(facts) {
      Object.assign(receipted(facts), { deed: { kind: "Leave", deadline: 2 ** 32 }, refusal: "WrongTurn" });
    },
  ],
  commitsAreAllowed(facts) {
    const slots = only(facts, "history").flatMap((history) => history.slots);
    some(slots.find(({ entry }) => entry?.deed.kind === "Kick")?.entry).author = stranger;
  },
  valuesAreTheFold(facts) {
    fullPage(facts).values.members++;
  },
  bansAreTheFold(facts) {
    some(only(facts, "bans")[0]).users.push(stranger);
  },
  screensAreTheNewest(facts) {
    some(only(facts, "screen")[0]).positions.pop();
  },
  sealsComeWhenDue(facts) {
    some(wideSnapshots(facts).at(-1)?.streams[0]?.seal).position--;
  },
  skimsMissNoMessage(facts, { streams }) {
    const isMessage = (stream: string) => (at: number) => streams.get(stream)?.history.slots[at]?.entry?.deed.mark;
    const skim = some(only(facts, "skim").findLast(({ stream, positions }) => positions.some(isMessage(stream))));
    skim.positions = [];
  },
  lightTailsMissNoMessage(facts) {
    const { reader, group } = some(only(facts, "lastLightReader")[0]);
    const own = only(facts, "lightDelivery").filter((it) => it.reader === reader && it.stream === group);
    drop(facts, [some(own.at(-2))]);
  },
  lightScreensAreTheNewest(facts) {
    const screen = some(only(facts, "lightScreen").find(({ slots }) => slots.some(({ entry }) => entry?.deed.mark)));
    screen.slots.splice(
      screen.slots.findLastIndex(({ entry }) => entry?.deed.mark),
      1,
    );
  },
  copiesOutlastAReplica(facts) {
    some(only(facts, "fault").find(({ what }) => what.endsWith("in mid-copy")));
    mistrial(facts, "a handoff", "exit 6");
  },
  removalsAreTrue(facts) {
    const { reader, group } = some(only(facts, "lastReader").find(({ tapped }) => !tapped));
    facts.push({
      ...some(only(facts, "delivery").findLast((it) => it.reader === reader && it.stream === group)),
      slots: [],
    });
  },
  idleTailsSaySo(facts) {
    const calm = some(only(facts, "calm")[0]);
    drop(
      facts,
      only(facts, "pulse").filter(({ end }) => calm.start < end && end < calm.end),
    );
  },
  tailsWakeAtOnce(facts) {
    const calm = some(only(facts, "calm")[0]);
    for (const delivery of only(facts, "delivery")) if (delivery.end > calm.end) delivery.end += 3000;
  },
  exportsAreWhole(facts) {
    const run = some(only(facts, "export").at(-1)?.runs[0]);
    run[1]--;
  },
  exportsHoldEveryReceipt(facts) {
    const batch = some(only(facts, "batch")[1]);
    batch.ids = stranger.slice(0, SHORT_DIGITS) + batch.ids.slice(SHORT_DIGITS);
  },
  exportsWithholdThePurged(facts) {
    some(only(facts, "export").findLast(({ withheld }) => withheld.length > 0)).withheld.shift();
  },
  largeRostersAreOfOneMoment(facts) {
    const members = some(only(facts, "members").at(-1));
    members.users = members.users.slice(SHORT_DIGITS);
  },
  circlesLeaveNoTrace: [
    (facts) => {
      some(groupWide(facts).slots.at(-1)).entry = { author: stranger, salt: stranger, deed: { kind: "Removal" } };
    },
    function repeatContacts(facts) {
      const { slots } = groupWide(facts);
      const { position } = contacts(facts);
      for (const slot of [-1, 0, -1, 0].map((offset) => some(slots[position + offset])))
        slots.push({ ...slot, position: slots.length });
    },
    function leaveContactsOut(facts) {
      contacts(facts).entry = null;
    },
  ],
  handoffsAreOrderedAndNamed(facts) {
    for (const order of only(facts, "order")) order.code = 6;
  },
  noGroupIsStopped(facts) {
    facts.push({ kind: "problem", user: stranger, problem: "Stopped" });
  },
  busyMeansNothingWasDone(facts) {
    some(only(facts, "crowded").find(({ gaveUp }) => gaveUp)).commits = 1;
  },
  thoseWhoWaitGetInOnce(facts) {
    some(only(facts, "crowded").find(({ gaveUp, answers }) => !gaveUp && answers.length > 0)).commits = 2;
  },
  fullSnapshotsListEveryCircle(facts) {
    some(only(facts, "fullSnapshot")[0]).listed.pop();
  },
  unreadSnapshotsAreCapped(facts) {
    some(only(facts, "hoard")[0]).answers.fill("served");
  },
  aHoardHoldsUpNobody(facts) {
    mistrial(facts, "another reader's large snapshot", "Busy");
  },
  badEntriesChangeNothing(facts) {
    mistrial(facts, "other content under a signature", "BadSignature, 1 more");
  },
  onlyThePresentOwnerHandsOff(facts) {
    mistrial(facts, "the former owner's order", "exit 0");
  },
  aRollingRestartFailsNoJoin(facts) {
    mistrial(facts, "a join", "Unavailable");
  },
  waitingIsNotSilence(facts) {
    mistrial(facts, "a paused authority", "silence, an answer");
  },
  statusesShowNoCircle(facts) {
    mistrial(facts, "a hidden circle's id and an absent one", "Waiting and UnknownGroup");
  },
  restoredGroupsStop(facts) {
    mistrial(facts, "a read of the group");
  },
  closedDoorsStayClosed(facts) {
    mistrial(facts, "a revoked invite");
  },
  headsAreCurrent(facts) {
    const [old, recent] = [some(wideSnapshots(facts)[1]), some(wideSnapshots(facts).at(-1))];
    facts.push({ ...old, start: recent.start, end: recent.end });
  },
  headsAreOfOneMoment(facts) {
    const recent = some(wideSnapshots(facts).at(-1));
    recent.streams[1] = some(wideSnapshots(facts).find(({ group }) => group === recent.group)?.streams[1]);
  },
  membersAreServed(facts) {
    some(wideSnapshots(facts).at(-1)).streams.pop();
  },
  pagesHaveNoGaps(facts) {
    fullPage(facts).slots.splice(1, 1);
  },
  tailsHaveNoGaps(facts) {
    const { reader, group } = some(only(facts, "lastReader")[0]);
    const tail = only(facts, "delivery").filter((fact) => fact.reader === reader && fact.stream === group);
    facts.splice(facts.indexOf(some(tail[tail.length >> 1])), 1);
  },
  withheldIffPurged(facts) {
    Object.assign(liveMessage(facts), { entry: null, purge: 1 });
  },
  retentionIsOnTime(facts) {
    for (const { slots } of only(facts, "history"))
      for (const slot of slots) if (slot.entry?.deed.kind === "Expire") slot.time -= 3;
  },
  readsKeepToFloors(facts) {
    const page = some(only(facts, "page").find(({ values }) => values.floor > 1));
    page.slots.unshift({ ...liveMessage(facts), position: 0 });
  },
  wiresCarryNoSecrets(facts, model) {
    some(only(facts, "wire").find(({ marks }) => marks.some((mark) => model.marks.has(mark)))).user = stranger;
  },
  turnsAreKept(facts) {
    // A run in which no kept entry met a later turn has shown nothing.
    some(only(facts, "write").find(({ refusal }) => refusal === "WrongTurn"));
    const slots = only(facts, "history").flatMap((history) => history.slots);
    some(slots.find(({ entry }) => entry?.deed.turn)?.entry).deed.turn = 0;
  },
  textsGoWhenPurged(facts, model) {
    const { stream, position, text } = strippedText(model);
    const { slots } = some(only(facts, "history").find((history) => history.stream === stream.history.stream));
    some(slots[position]?.entry).deed.topic = text;
  },
  formerTextsKeepToFloors(facts, model) {
    // A member is sent a text that was replaced before their floor.
    for (const { user, start, end, values } of only(facts, "page")) {
      const stream = some(model.streams.get(values.stream));
      const old = [...stream.texts].find(([at]) => at < values.floor && !isInUse(stream.at(values.floor), at));
      if (old) facts.push({ kind: "wire", user, start, end, lane: "history", marks: [old[1].text], circles: [] });
    }
    some(facts[model.facts.length]);
  },
  purgedTextsAreNotSent(facts, model) {
    const marks = [strippedText(model).text];
    facts.push({ kind: "wire", user: stranger, start: 1e15, end: 1e15, lane: "history", marks, circles: [] });
  },
  disksHoldOnlyLiveTexts(facts, model) {
    some(only(facts, "disk")[0]).marks.push(strippedText(model).text);
  },
  hiddenLooksAbsent: [
    (facts, { streams }) => {
      some(only(facts, "refusedRead").find(({ stream }) => !streams.has(stream))).refusal = "NoSuchTarget";
    },
    function answerAnOfferFromAnEarlierStay(facts, { streams }) {
      const { group, slots: wide } = groupWide(facts);
      const [user, { joined }] = some([...some(streams.get(group)).at(wide.length - 1).roster].at(-1));
      const { stream, slots } = some(only(facts, "history").findLast((it) => it.group === group));
      const entry = { author: some(slots[0]?.entry).author, salt: null, deed: { kind: "Offer", user } };
      slots.push({ ...some(slots[0]), position: slots.length, time: some(wide[joined]).time - 1, entry });
      const deed = { kind: "Accept" };
      facts.push({ kind: "write", user, start: 1e15, end: 1e15, stream, salt: null, deed, refusal: "WrongTurn" });
    },
  ],
  purgedIsNotSent(facts, model) {
    const { mark } = purgedMessage(model);
    facts.push({ kind: "wire", user: stranger, start: 1e15, end: 1e15, lane: "history", marks: [mark], circles: [] });
  },
  disksHoldOnlyLiveMessages(facts, model) {
    some(only(facts, "disk")[0]).marks.push(purgedMessage(model).mark);
  },
  everyoneSawOneHistory(facts) {
    some(fullPage(facts).slots[0]).id = stranger;
  },
  tenuresEndInSeals(facts) {
    const { slots } = some(only(facts, "history")[0]);
    some(slots.find(({ tenure }) => tenure === 1)).tenure = 0;
  },
  backupsHoldWhatWasSaved(facts) {
    const isSafe = (write: Fact<"write">) =>
      only(facts, "loss").every(({ start, end }) => write.end < start || end < write.start);
    const { stream, receipt } = some(only(facts, "write").find((write) => write.receipt && isSafe(write)));
    const history = some(only(facts, "history").find((it) => it.stream === stream));
    history.slots = history.slots.filter(({ id }) => id !== receipt?.id);
  },
  oneServerGovernsOnceTheyMeet(facts) {
    // A run in which no group was governed twice has shown nothing.
    some(only(facts, "governors").find(({ servers }) => servers.length > 1)).when = "joined";
  },
  theChosenServerGoesOn(facts) {
    some(only(facts, "settlement")[0]).server = "another";
  },
  theChosenBranchLosesNothing(facts) {
    // As if the other side had been kept.
    for (const settlement of only(facts, "settlement"))
      settlement.users = only(facts, "lastReader").map(({ user }) => user);
  },
  positionsRiseAtASettlement(facts) {
    some(only(facts, "write").find(({ receipt }) => receipt)?.receipt).position = 2 ** 62;
  },
  eachStepOfADisputeWorks(facts) {
    some(only(facts, "trial").at(-1)).outcome = "its owner must settle a rival branch";
  },
  heldGroupsGiveNoReceipt(facts) {
    const { end, reopening } = some(only(facts, "loss")[0]);
    Object.assign(receipted(facts), { start: end + 1, end: reopening - 1 });
  },
  positionsAreUsedOnce(facts) {
    const { stream, position } = only(facts, "listed")[0] ?? some(only(facts, "marked")[0]);
    facts.push({ ...receipted(facts), stream, receipt: { position, id: stranger } });
  },
  exactlyTheLostIsListed(facts) {
    const { stream, position } = some(only(facts, "listed")[0]);
    drop(
      facts,
      only(facts, "listed").filter((it) => it.stream === stream && it.position === position),
    );
  },
  repeatsBringEachMessageBackOnce(facts) {
    some(only(facts, "history")[0]).slots.push({ ...liveMessage(facts), position: 2 ** 50 });
  },
  unseenSurvivorsLandOnce(facts) {
    some(only(facts, "survivor")[0]).landed = 1;
  },
  lossesOpenNothing(facts) {
    const [{ user }, { deed }] = [
      some(only(facts, "latecomer")[0]),
      some(only(facts, "write").find((it) => it.deed.mark)),
    ];
    some(only(facts, "wire").findLast((wire) => wire.user === user)).marks.push(some(deed.mark));
  },
  readersEndWithTheHistory(facts) {
    drop(facts, only(facts, "dropped"));
  },
  channelsBeginAtTheJoin: [
    (facts) => {
      channelPage(facts, "SinceJoin").values.floor = 0;
    },
    (facts) => {
      channelPage(facts, "SinceJoin").values.floor = 2 ** 62;
    },
    (facts) => {
      channelPage(facts, "Full").values.floor = 1;
    },
  ],
  channelPagesAreWhole(facts) {
    channelPage(facts, "Full").slots.splice(1, 1);
  },
  channelsKeepToFloors(facts) {
    const { user, values } = channelPage(facts, "SinceJoin");
    const { deed } = some(only(facts, "write").find(({ stream, receipt }) => stream === values.stream && receipt));
    some(only(facts, "wire").find((wire) => wire.user === user)).marks.push(some(deed.mark));
  },
  aRemovalEndsEveryChannel: [
    (facts) => {
      some(keptRemovals(facts)[0]).answers.push("served");
    },
    (facts) => {
      const { user } = some(keptRemovals(facts)[0]);
      const marks = [some(only(facts, "write").findLast(({ deed }) => deed.mark)?.deed.mark)];
      facts.push({ kind: "wire", user, start: 0, end: 1e15, lane: "live", marks, circles: [] });
    },
  ],
  crowdsGetInOnce: [
    (facts) => {
      // A run in which nobody was told of overload has shown nothing of it.
      some(only(facts, "entrant").find(({ words }) => words.includes("Overloaded") || words.includes("Busy"))).isIn =
        false;
    },
    (facts) => {
      const [{ slots }, users] = [groupWide(facts), new Set(only(facts, "entrant").map(({ user }) => user))];
      slots.push(some(slots.find(({ entry }) => users.has(entry?.author ?? ""))));
    },
    (facts) => {
      Object.assign(some(only(facts, "entrant")[0]), { user: stranger, start: 1e15, end: 1e15 });
    },
  ],
  outboxesLandEachItemOnce(facts) {
    const { slots } = some(only(facts, "history")[0]);
    slots.push({
      ...some(slots.find(({ entry }) => entry?.deed.mark === queuedInLobby(facts)[0]?.mark)),
      position: 2 ** 50,
    });
  },
  outboxesKeepTheirOrder(facts) {
    const [first, last] = [some(queuedInLobby(facts)[0]), some(queuedInLobby(facts).at(-1))];
    [first.mark, last.mark] = [last.mark, first.mark];
  },
  outboxesSayWhereEachItemIs(facts) {
    some(only(facts, "outbox")[0]?.items[0]).status = "Lost";
  },
  appsEndWithTheHistory(facts) {
    shownToALastApp(facts).slots.pop();
  },
  appsAreShownNothingTwice(facts) {
    const { slots } = shownToALastApp(facts);
    slots.push(some(slots[0]));
  },
  theNewestComeFirst(facts) {
    some(only(facts, "newest")[0]);
    for (const { slots } of only(facts, "newest")) slots.pop();
  },
  devicesAgreeOnWhatIsUnread(facts) {
    const last = some(only(facts, "unread").at(-1));
    last.count = some(last.count) + 1;
  },
  aReplacedKeyEndsAtItsCommit(facts) {
    some(only(facts, "misuse").find(({ act }) => act === "tail")).ids.push(
      some(only(facts, "history")[0]?.slots.at(-1)).id,
    );
  },
  aReplacedKeyIsRefused(facts) {
    for (const misuse of only(facts, "misuse")) if (misuse.act === "page") misuse.refusal = null;
  },
  aNewKeyKeepsRolesAndHistory(facts) {
    const call = some(only(facts, "keyed").findLast(({ number }) => number > 0));
    call.standing = call.standing.replace("Moderator", "Member");
  },
  standbysCatchUpAndTakeOver(facts) {
    some(only(facts, "trial").at(-1)).outcome = "it stays behind";
  },
  standbysKeepEveryLivingCircle(facts) {
    some(only(facts, "reread").find(({ messages }) => messages)).messages = null;
  },
  emptiedCirclesAreErased(facts) {
    const { setting, messages } = some(only(facts, "circle").find(({ fate }) => fate === "emptied"));
    some(only(facts, "search").find((it) => it.setting === setting)).marks.push(...messages);
  },
  everyHistoryReplays(facts) {
    some(only(facts, "trial").at(-1)).outcome = "the entry should have been refused";
  },
  whatIsDueExpires(facts) {
    some(only(facts, "search").at(-1)).marks.push(some(only(facts, "due").flatMap(({ marks }) => marks)[0]));
  },
  noLiesOrCrashes(facts) {
    facts.push({ kind: "trouble", what: "planted" });
  },
};
