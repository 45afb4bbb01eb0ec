declare const passed: unique symbol;

/** A value that has passed every check. Only `verify/` makes one, so a server's claim cannot take its place. */
export type Verified<T> = T & { readonly [passed]: true };

/** Not exported from the package. */
export function verified<T>(value: T): Verified<T> {
  return value as Verified<T>;
}
