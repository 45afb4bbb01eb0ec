# Trails: following a loss that changes the user's membership

**The problem.** A cursor says how far a stream was read. It does not say what a floor passed over (K771), or what an outsider has lost (K772). The authority gives a stream's numbering only to its members.

| Option for a stream that the user is out of | Outcome |
|---|---|
| Tell its holes on the user's return | It passes the cases, and leaves whoever does not return with lost messages for good. Kept as a part. |
| Have the authority tell former members | The first lost position counts a hidden circle's commits, and a restored server does not know who entered after its copy. |
| Tell all that was delivered as lost | Each loss would have applications drop every circle that the user has ever left. |
| Put the copy's time in the event | Exact, but programs that follow the manual drop by position, and would ignore it. |
| Keep the times of some delivered commits | Chosen. |

**The design.** The chain says that a copy has all from before `copied`. So all up to the last dated commit before that has survived, and the rest is told.
Of 33 dates, the one whose neighbours lie closest for their age goes, which spaces them geometrically and keeps the ends of each stay.
With one commit a second for 100,000 s, a copy 2 s old is met exactly. One that is 1,000 s old has 183 survivors told as lost beside the 1,000 that are. These are vectors.
`copied` itself is rounded down to a minute, and for a copy that is neither a backup nor a standby's it is the time of the last group-wide commit. The range starts earlier by as much.
The first test in TypeScript overlooked that, and passed only when a minute began during it.
The cursor goes back as far, so a survivor that becomes readable comes again.

**Merging.** Dates and rises are facts, so two processes' trails are joined. What was taken out must stay out, and TypeScript merges with no base, so each removal raises an `edition`, and the higher wins.
The group's trail follows a loss only once the application has confirmed the event. A crash before that tells it again.

**Costs.** Up to 384 bytes of dates for each stream in a saved state, and more in JSON.
