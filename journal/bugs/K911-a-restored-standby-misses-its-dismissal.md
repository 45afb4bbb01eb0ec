# K911: a restored standby misses its dismissal

**Fixed.** It has the cause and the fix of [K725](K725-a-standby-is-not-told-of-its-end.md), whose file tells of both.
