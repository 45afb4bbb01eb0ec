# K27: a home's unsigned `Full` or `Stopped` was final

**Found by** the independent check's siege, with a lying home. It was then mended only for requests that had also tried the authority.

**How it showed.** A client that could not find or call the authority, such as a browser, ended its session on its home's word.

**Cause.** Both clients fell back on the home's answer when they had no direct one, and on any source's before they had a chain.

**Fix.** `Full` and `Stopped` are errors of their own only from the authority's server, whose key the connection shows. From anyone else they are listed in an
`Unreachable`, which is passing. The page says whose word it is. What a home says of itself, such as its wire version, still stands if no other way was tried.

**Tests.** `a_homes_word_that_the_authority_is_full_or_stopped_is_not_final_with_no_other_way` in `crates/client/tests/client/routes.rs`, and
"a home's Full is not final for a client that can call nobody else" in `routing.test.ts`.

**Cost.** Such a client keeps trying a group that truly is stopped.

Both tests were seen to fail without the fix.
