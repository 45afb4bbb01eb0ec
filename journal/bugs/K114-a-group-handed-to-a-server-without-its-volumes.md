# K114: a group is handed to a server that has started without its volumes

**Fixed.** Two or three empty disks now [wait for the operator's word](../decisions/one-verdict.md#empty-disks). The rest is the earlier record.

A lead of the second tester of the record, a model. I reproduced it on real processes, with three volumes missing and with two.

**How it shows.** The server starts on empty mount points, accepts a handoff, and gives receipts. Within 25 s no file of the source has the group's text. Once the volumes are back, the server
does not know the group. Its only copy is in the directories that the volumes cover, or that the manual said to move aside. The same holds for groups that were founded there meanwhile, and for accounts.

**Cause.** Three empty directories are a new server, and two are a restore. Nothing that the program may write lies outside them.

**Done.** The manual and `status` say that those directories may hold the only copy of a group, and the manual has the steps that bring it over: hand it to another server from there, and back afterwards.
`wrong_directories::a_group_that_came_while_the_volumes_were_not_mounted...` follows them, and so did my script, in both cases. That test needed no change to the servers.

| Way to close it | Why not |
|---|---|
| A new server starts only on the operator's word | It would close the case of three. But every documented first start, and every script that makes one, would stop. |
| A mark beside the config | The unit makes that directory read-only |
| A young history takes no handoff | A new server is young too, and a slip may last longer than any wait |
| The source keeps its copy for some days | Later commits are still lost, and purged text would stay |

## The verdict of a second reader, a model

It was argued that a mistaken `server begin` cannot be caught, since empty disks name no witness. **Refuted, on real processes.** A witness need not be named: it calls, or comes with a group.

A server with one witness was begun on empty directories, and `status` passed. A group with the same witness was handed to it. The server then logged "a witness shows that this server's disks have gone back", so it knew.
That hold ended the copy, and the owner was told that it "did not verify", with a hint at `--accept-loss`. Her repeat was accepted, and got receipts.

**Fixed for that case.** A server that has served no group, and is shown a tick from before its own first, stores that. It then fails `status`, and refuses foundings and handoffs until `server confirm new` is repeated. The test is `saved/emptied.rs`.

**Left.** It meets a witness only through a group that is offered to it. A group that is founded there first is held once a witness shows the ticks, but the server goes on taking others. With no live witness the argument holds.

## After it has taken a group

**Fixed.** "It has served no group" stood for "nothing here is as old as the lost tick". Each log now keeps the time of its first command, which says that directly. The test is `emptied::so_it_does_if_it_has_taken_a_group_before_it_meets_the_witness`.

Until it meets a witness, a server on empty disks and a new one are the same. That is the third limit of [two of three](../decisions/two-of-three.md).
