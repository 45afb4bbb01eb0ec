# K73: the documents contradict each other or the program

**The listed places are mended.** Found by the reader of the manual, a model, who listed 14 places.
There is no expected failure, since no program is at fault.

| Place | Now |
|---|---|
| A message's body: 32 or 60 KiB | 60 KiB, and 32 in format 1, in both tables |
| Hints are asked all at once, or one at a time | A join asks all, and a later search one at a time. The protocol says so. |
| The opening tables say "never", and later pages take it back | Both tables point to the known issues |
| Two disagreements with the first design notes | Those notes are no part of the manual |
| A fork always leaves evidence; TypeScript's makes only some | Both libraries prove more forks ([K64](K64-held-heads-are-pushed-out.md)), and the README says which |
| A refused entry is never saved, but three refusals are not final | Neither library reports those three as `Refused`. The promise says "refused for good". |
| A former authority cannot use a request elsewhere, but a relay can submit an entry | The promise now tells reads from entries |
| The order of writes has three scopes | Each library's page states its own, and they do differ |
| A write to a stopped group is `OutcomeUnknown` or `Stopped` | The same: each page is true of its library |
| A request ends at 20 s, or at twice that | All four pages give both |
| An empty circle is erased at once, after 300 s or after 310 s | The command line's page points to the promise. The protocol's 300 s is when it may be erased. |
| A home cannot keep a client from going direct, but a browser needs it | The promise names that exception |

## The manual, followed

The tester of the operator's procedures, a model, followed the README, `docs/operating.md` and the changelog at `f60af21`, with the program outside the checkout and three network namespaces for the hosts.
They left out `cargo install`, `useradd`, `systemctl` and the firewall of the way back. Every procedure worked, and they listed 33 places that were false, disagreed or left out a step.

Those that were the program's fault became K145 to K147 and K160 to K163. The worst of the others said that only an upgrade that changes the wire needs all three replicas stopped.
The backup lacked its `umask`, its sealed directory and the command to unpack it, and a retirement lacked the target's allow-list.
