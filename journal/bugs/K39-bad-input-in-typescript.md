# K39: bad input in TypeScript failed other calls, and an honest server was called a liar

**Found by** the tester of the clients, a model, and by the writer of the second client.

- The encoder took hexadecimal in either case, and the verifier compares strings. So a stream id in upper case was committed, its receipt failed the check, and every write in that request ended as unknown.
  The encoder now takes lower case alone. `client.group` checks its id and hints, and `submit` checks each entry's size and encoding before any is queued.
- With a count of 2⁶⁴ - 1 messages, TypeScript wrapped and Rust stayed at the top. The protocol now says that it stays. No honest stream gets there.

Rust's ids are bytes, and its `Writer` checks sizes first.

**Tests.** "bad input fails its own call with a RangeError, and no other", seen to fail without the fix, and "a count of messages stays at the top of its range".

**Script.** The tester's `clients/18`.
