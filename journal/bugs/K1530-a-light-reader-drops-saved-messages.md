# K1530: a light reader drops saved messages for good

**Fixed.** Found by a tester, a model. A loss took a reader's return, so their floor fell. All from the lost floor on was told as lost, but the cursor went back only to where it had been. For a light reader that can lie above the floor.

The cursor now goes back to the floor. The test is in `whole/lost_stays.rs`.
