# The program: one config file, a stateless command, and child processes

## One file for all replicas

Three files that must agree will one day disagree. So a server has one file with a `[[replica]]`
table for each process, and `--replica N` picks one. Data goes under `replica-N`, so the same file
also works with all three on one machine, and a lock there catches a repeated number.

A replica whose `address` is not on loopback must state `listen`. The first idea was to default to
loopback with the same port. That is safe, but it starts without complaint and then waits for peers
for ever, so it became an error that gives the line to add.

Calling private addresses is off by default, which would break every trial on one machine. Turning
it on for servers that listen on loopback was too wide twice over: it opens the local network, and a
loopback listener may sit behind a public proxy. The default now allows loopback alone, and only if
the listeners, the public addresses and the web address are all on loopback.

## Names are not identities

Anyone can take any name, including `3fa9`, the start of someone's key. If names won over prefixes,
that would redirect a ban; if prefixes won, a key could be ground to match a name such as `beef`.
So neither wins: two matches of any kind are an error, and only a whole id skips the search.

## Escaping in one place

Escaping each field where it is printed would be forgotten somewhere. Every line passes through one
function instead, which is why the output has no colours. JSON needs it too: `serde_json` leaves C1
controls and direction overrides as they are. The first version quoted names with `{:?}`, which
also escapes combining marks and so broke names in Devanagari and Thai.

## Several commands, one profile

A `tail` runs for hours while `send` runs beside it. Holding a lock for the whole command would
block one; letting the last writer win would forget verified heads, which are the only defence
against a rollback. Each command merges its state into the file under a short lock.

## Leaving nothing running

Killing children on the way out covers errors and Ctrl-C, but not SIGKILL or a panic, which aborts.
So each child also exits when its standard input closes. A port that was free a moment ago can be
taken by an outgoing connection, so on Linux the parent keeps it bound, without listening.

## What the procedures' tests found

Moving a replica was first documented as "restart it, wait, then restart the others". It never
became healthy, because the leaders still called its old address. The procedure now says not to
wait. The same test then showed that members never refreshed a server's addresses; see `bugs.md`.

## Memory

Release build, on a 32-core virtual machine that was busy with other work. An export of 50,000,
200,000 and 500,000 messages of 100 bytes peaked at 221, 231 and 231 MiB, so it is flat, but
higher than the 8,192 commits that it holds. About half is mimalloc's huge pages: with
`MIMALLOC_ALLOW_THP=0` the largest took 102 MiB, and an idle replica with one thread fell from 34 to
21 MiB. The effect on speed was lost in the noise, so the default stays.
