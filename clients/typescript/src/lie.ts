/** The protocol's names for the checks that an answer can fail. */
export type Failure =
  | "Malformed"
  | "Shape"
  | "Signature"
  | "Tenure"
  | "OtherRequest"
  | "Receipt"
  | "Head"
  | "Range"
  | "Entry"
  | "Author"
  | "Seal"
  | "Withheld"
  | "Pages"
  | "Settings"
  | "Membership"
  | "Rollback"
  | "Fork"
  | "Rows"
  | "Skipped"
  | "Warrant"
  | "NoConflict"
  | `Link.${"Peaks" | "Time" | "Roots" | "Text"}`
  | `Chain.${"TooLong" | "Genesis" | "Link" | "Version" | "Signature" | "Conflict"}`;

/** Something from a server failed a check. */
export class Lie extends Error {
  override readonly name = "Lie";

  constructor(readonly failure: Failure) {
    super(`a server's answer failed the check "${failure}"`);
  }
}

export function check(condition: unknown, failure: Failure): asserts condition {
  if (!condition) throw new Lie(failure);
}
