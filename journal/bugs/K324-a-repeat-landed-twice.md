# K324: `lost --repeat` landed commits that had not been lost

**Fixed** before any release had it, in both libraries. Found by a model on real processes.

**How it showed.** Before a backup, one member was kicked, and another made a circle and left it. The server was restored 150 s later, and everyone ran `lost --repeat`. The kicked member was back in the group, by a second copy of
a join that the backup had. The other owned a second, empty circle of the same name. The manual says that none lands twice.

**Cause.** A commit from about the copy's time is listed while its stream cannot be read. After its deadline the client reads the stream to see whether it is there, and took `NoAccess` for a no. Only a join and a circle's creation can then
land, since all else needs the access that is missing. The window is a minute after `guildhall backup`, and reaches back to the last group-wide commit after `confirm-loss`.

| Entry | Fix |
|---|---|
| A join | It is not signed anew once its turn is over. One that was really lost finds the same turn, or an earlier one. |
| A circle's creation | It is never signed anew. Nothing can show whether the circle is there. The new one had another id, so the circle's other lost commits were refused in any case. |

The test is `a_join_and_a_circle_that_survive_out_of_their_authors_sight_do_not_land_twice` in `server/losses.rs`. TypeScript's twin needs 150 s of real time, so it is the rule `unseenSurvivorsLandOnce` in `checks/`.
