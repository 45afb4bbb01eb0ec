# K1500: a leap of time erased a dormant circle

**Fixed.** Found by the tester of the record, a model, on real processes.

**How it showed.** A moderator kicked a circle's only member while the group's time was 35 days behind. The operator confirmed the time, or the group was handed to a server with right clocks. The circle was erased within 15 s, where it must wait 30 days.

**Cause.** The sweep compared the date of the circle's `Close` with the group's time.

**Fix.** It asks [what is due](../decisions/what-is-due.md), as retention does. A full group's own sweep, which frees memory, could erase such a circle too, and now passes over it.

**Tests.** `saved/dormant_leaps.rs`, seen to fail when `Perhaps` erases.
