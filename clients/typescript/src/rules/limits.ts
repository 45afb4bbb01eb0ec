import { utf8 } from "../wire/bcs.js";
import type { Content, Setting } from "../wire/entries.js";
import { FORMAT_1, FORMAT_VERSION, type Settings } from "../wire/state.js";

/** The protocol's limits. Text is measured in UTF-8 bytes. */
export const LIMITS = {
  vaultNotes: 1024,
  vaultHomes: 16,
  noteBytes: 512,
  frameBytes: 48 << 20,
  deadlineS: 300,
  bodyBytes: 60 << 10,
  format1BodyBytes: 32 << 10,
  labelBytes: 64,
  streamNameBytes: 200,
  valueBytes: 1024,
  keys: 128,
  keysBytes: 8 << 10,
  purgeRanges: 256,
  missingRanges: 2048,
  /** In one purge by a moderator, in a guarded stream. */
  purgePositions: 1024,
  slowS: 86_400,
  passS: 30 * 86_400,
  timeoutS: 30 * 86_400,
  timeouts: 16_384,
  entries: 256,
  offers: 256,
  channels: 1000,
  /** Once a snapshot's pages weigh this much, the rest may be left out. */
  /** A window of messages ends early once its other commits outnumber its count by so many. */
  pageOthers: 64,
  /** Users whose rows one request asks for. */
  namedUsers: 1024,
  pagesWeight: 2 << 20,
  slots: 4096,
  /** That one request searches for its user's own texts. */
  ownSlots: 1024,
  records: 1024,
  overruledBytes: 16 << 10,
  /** That one chain's settlements leave. */
  leftOrders: 1024,
  /** Of a chain that is handed to a home with a request. */
  handedRecords: 32,
  mandateHeads: 4096,
  mandateStatements: 64,
  mandateHomes: 4,
  hints: 8,
  addresses: 8,
  addressBytes: 255,
  pasteBytes: 64 << 10,
  /** A request that has no answer after this long gets a status. */
  firstStatusMs: 150,
  /** Any frame of a response that goes on is followed by another within this long, except for a tail's status. */
  statusPeriodMs: 1000,
  idleStatusPeriodMs: 30_000,
  /** How soon this release's servers repeat it. */
  idleStatusRepeatMs: 6000,
} as const;

export function fits(text: string, bytes: number): boolean {
  return text.length <= bytes && utf8(text).length <= bytes;
}

export function contentFits(content: Content, format = FORMAT_VERSION): boolean {
  const bodyBytes = format === FORMAT_1 ? LIMITS.format1BodyBytes : LIMITS.bodyBytes;
  switch (content.kind) {
    case "Message":
      return fits(content.content_type, LIMITS.labelBytes) && content.body.length <= bodyBytes;
    case "Create":
      return fits(content.name, LIMITS.streamNameBytes) && fits(content.profile.name, LIMITS.labelBytes);
    case "Join":
      return fits(content.profile.name, LIMITS.labelBytes);
    case "SetProfile":
      return fits(content.value.name, LIMITS.labelBytes);
    case "SetName":
      return fits(content.value, LIMITS.labelBytes);
    case "Set":
      return settingFits(content.value);
    case "Channel":
      return content.value.kind === "Archive" || fits(content.value.name, LIMITS.streamNameBytes);
    case "Timeout":
      return content.for_s <= LIMITS.timeoutS;
    case "Purge":
      return content.ranges.length <= LIMITS.purgeRanges;
    case "Missing":
      return content.ranges.length <= LIMITS.missingRanges;
    default:
      return true;
  }
}

function settingFits(setting: Setting): boolean {
  switch (setting.kind) {
    case "Name":
      return fits(setting.value, LIMITS.streamNameBytes);
    case "Topic":
      return fits(setting.value, LIMITS.valueBytes);
    case "Rule":
      return setting.value.kind !== "SlowS" || setting.value.value <= LIMITS.slowS;
    case "Key":
      return fits(setting.name, LIMITS.labelBytes) && (setting.value?.length ?? 0) <= LIMITS.valueBytes;
    default:
      return true;
  }
}

export function keysFit(keys: Settings["keys"]): boolean {
  const bytes = [...keys].reduce((sum, [name, value]) => sum + utf8(name).length + value.length, 0);
  return keys.size <= LIMITS.keys && bytes <= LIMITS.keysBytes;
}
