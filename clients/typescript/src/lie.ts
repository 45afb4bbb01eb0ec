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

/** The group, or the server that was asked, uses something that this release would have to understand. */
export class Outdated extends Error {
  override readonly name = "Outdated";

  /** Unless it `isCertain`, it is the unsigned word of a server that may not be the authority. */
  constructor(readonly isCertain = true) {
    super("the server has sent what only a later release can read; upgrade this program, or reload this page");
  }
}

export function check(condition: unknown, failure: Failure): asserts condition {
  if (!condition) throw new Lie(failure);
}
