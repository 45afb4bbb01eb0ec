# K103: the page stayed green for 20 s after its home had stopped

**Fixed.** Found by the second tester of the clients, a model. 0.3.0 has it too.

**How it showed.** The home was stopped by SIGTERM. "Live tail" stayed green for 19.9 s, and a saved message was missing. After SIGKILL the outage showed in 0.1 s.

**Cause.** A stopping server ends a tail with `Renew`, for which there is no event. TypeScript's session took only silence or a home's status for trouble while it opened the tail again, and not a refused connection.

**Fix.** It says `Reachable(false)` once every way that it is trying has failed. Rust's `Session::next` returns an error in that case, and needed no change.

**Test.** "a session says at once that it is out of reach when its only server has stopped", seen to fail. The tester's script passes in a real browser, with and without its control.
