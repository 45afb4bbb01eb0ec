// The start of each frame in a response's raw bytes, read by the protocol's tables.

const SNAPSHOT = 2;
const PROBLEM = 7;
const STATUS = 8;
const STATUSES = ["Waiting", "Idle", "UpstreamDown", "Check", "CutOff", "Overloaded", "Congested"];
const PROBLEMS =
  "Busy Unavailable UnknownGroup NotRegistered HandleTaken NotAllowed BadRequest Stopped Full Blocked OverQuota BadToken Overtaken OlderCopy HistoryLost".split(
    " ",
  );
/** The length, the variant, and the variant inside it. */
const KEPT_BYTES = 4 + 1 + 1;

export interface FrameHead {
  bytes: number;
  problem: string | undefined;
  status: string | undefined;
  isSnapshot: boolean;
}

export class FrameHeads {
  private pending = Buffer.alloc(0);
  private toSkip = 0;

  /** The frames whose start this chunk completes. */
  take(chunk: Uint8Array): FrameHead[] {
    const heads: FrameHead[] = [];
    let rest = Buffer.concat([this.pending, chunk]);
    for (;;) {
      const skipped = Math.min(this.toSkip, rest.length);
      this.toSkip -= skipped;
      rest = rest.subarray(skipped);
      if (rest.length < 4) break;
      const bytes = rest.readUInt32LE();
      if (rest.length < Math.min(4 + bytes, KEPT_BYTES)) break;
      heads.push({
        bytes,
        problem: rest[4] === PROBLEM ? PROBLEMS[rest.readUInt8(5)] : undefined,
        status: rest[4] === STATUS ? STATUSES[rest.readUInt8(5)] : undefined,
        isSnapshot: rest[4] === SNAPSHOT,
      });
      this.toSkip = 4 + bytes;
    }
    this.pending = rest;
    return heads;
  }
}
