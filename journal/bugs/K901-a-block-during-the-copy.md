# K901: a group that is blocked during its copy is still handed in

**Fixed.** It has the cause of [K730](K730-a-blocked-group-is-handed-in.md), whose file tells of both.
