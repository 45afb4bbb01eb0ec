# K94: A repeated founding keeps the first try's history policy

Found by the tester of the libraries' fixes, a model. It came with [the fix of K32](K32-a-founding-lost-its-id.md).

## How it shows

`group create --history full` loses its last answer, after the first commit was saved. A later `group create --history since-join` of the same name, at the same server, says that it has founded the group.
That is the first try's group, so newcomers read all of its past. `Client::found` does the same.

## Cause

An unfinished charter is kept by server and name alone, both in `Client::found` and in `found` of `crates/guildhall/src/commands/groups.rs`. `Group::create` takes a first commit that an earlier try made for its own, whatever that commit says.

## Fix

An unfinished charter is kept by its history policy too, in the library and in the profile. A founding with another policy makes another group. `Group::create` still trusts its caller to repeat the same arguments.

## Test

It was an expected failure until the fix:

`a_founding_with_another_policy_does_not_finish_an_unanswered_one`, in `crates/client/tests/client/second_tries.rs`.
