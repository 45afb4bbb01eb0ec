# K1533: after two restores a resume gives positions twice, untold

**Fixed.** Found by a tester, a model. A call with no session set the cursor back, and the next session took that cursor for all that had been delivered.

While a loss is untold, the trail's last date now counts too. It was saved already, so nothing new is stored. The test is in `whole/lost_stays.rs`.
