# K632: devices disagree on what is unread after their home is restored

**Closed.** A device that asks now names the end of the cipher's tag, and not the version. The test is `devices_agree_although_a_restored_home_gives_a_version_out_again`.

Found by the rule `devicesAgreeOnWhatIsUnread` in `checks/`, on real processes, in both libraries. Nothing is lost, and too much only looks unread.

A device takes an equal version of its home's markers for equal bytes. A restored home gives a version out again, so each device can believe that the home has its own markers.
After ten restores of a home, one device said 852 where 380 were unread, and the other 400 for 357 in another stream. That lasts until one of them marks something again.
