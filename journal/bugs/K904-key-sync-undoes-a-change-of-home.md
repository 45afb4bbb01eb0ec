# K904: `key sync` undoes a change of home

**Fixed by [key logs](../decisions/key-logs.md),** in the page too, which refuses to go on at a home that the user has left. What follows is from before them.

Found by the tester of members' commands, a model. After any replacement of the key, `key sync` or `key replace` on a second device silently names its former home in every group again.

**Cause.** A new key clears the home, so `announce_keys` names the device's own whenever the roster has another. Both libraries do.

**Fix.** Only the client of a replacement names its home. Naming it whenever the roster has none lost, since that would undo `home clear`.

At first `key replace` still named the replacing device's home. A change of home takes no phrase, so nothing tells the user's own from a thief's, and a replacement must undo a thief's. The script's story `BY=replace` therefore still failed.

**Test.** `key_sync_on_another_device_undoes_no_change_of_home` in `crates/guildhall/tests/cli/stolen_devices.rs`.

## `key replace` too

Undoing a thief's change takes only that the new key clears the home. So a device that finds a home of which it did not know names none: a group that had the device's home keeps it, and any other is left without. The command says so, and advises `home change`.
A device that was restored after the change was given its home with the phrase, and names it as before. Never naming a home lost, since every theft would then cost a further command.

A page can call no other home, so it cannot tell which is the later, and may reach its groups only through its own. It still names that, and its replacement is in doubt. After `home clear` on another device no other home exists, and the command names its own and says so.

The tests are `a_replacement_on_another_device_names_no_home_that_the_user_has_left`, and its like in `clients/typescript/test/recovery.test.ts`.

**The page stays open.** Naming no home there was weighed again, and not built. A page has no `home change`, so a user whose thief had changed their home would be left without one, and shut out of any group whose authority serves no browsers.
The fix is to ask the user, which takes a new dialog and a new option of the library. The expected failure is `nor does a page's, which can call no other home`, in `recovery.test.ts`.
