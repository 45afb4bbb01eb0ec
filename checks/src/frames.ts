// The start of each frame in a response's raw bytes, read by the protocol's tables.

const TAIL = 4;
const PROBLEM = 7;
const PROBLEMS = "Busy Unavailable UnknownGroup NotRegistered HandleTaken NotAllowed BadRequest Stopped Full".split(
  " ",
);
/** After the length and the variant: the group, the tenure, the time, no request, and a count of one. */
const TAIL_STREAM_AT = 4 + 1 + 32 + 4 + 4 + 1 + 1;
const KEPT_BYTES = TAIL_STREAM_AT + 32;

export interface FrameHead {
  bytes: number;
  problem: string | undefined;
  tailOf: string | undefined;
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
        tailOf: rest[4] === TAIL ? rest.toString("hex", TAIL_STREAM_AT, KEPT_BYTES) : undefined,
      });
      this.toSkip = 4 + bytes;
    }
    this.pending = rest;
    return heads;
  }
}
