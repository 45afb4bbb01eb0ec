//! Where a session starts a stream. `docs/spec/protocol.md` has the rule, and `vectors/starts.json` holds
//! both clients to it.

use guildhall_protocol::within_loss;

use crate::state::progress::{Cursor, Progress};

/// The user's place in a stream, by a snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Admission {
    pub floor: u64,
    /// Where their first stay began, or the floor if that is later.
    pub first: u64,
    pub joined: u64,
    /// The position after the head.
    pub end: u64,
}

/// The cursor that a stream starts with, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Start {
    /// Nothing of the group has been read before.
    First(Cursor),
    /// The stream goes on where it stopped.
    Continued(Cursor),
    /// The user has left and come back, and may not read all that lies between.
    Returned(Cursor),
    /// The user has entered it since the group was last read.
    Entered(Cursor),
}

impl Start {
    /// `screen` is where the stream's first screen begins, or its end if it has none.
    pub fn of(
        Admission { floor, first, joined, end }: Admission,
        progress: Progress,
        is_resumed: bool,
        screen: u64,
    ) -> Self {
        match progress {
            // A cursor at 0 has delivered nothing that a hole could follow.
            Progress::At(cursor) if within_loss(cursor.commits) > 0 && cursor.commits < floor => {
                Self::Returned(cursor.raised(floor).capped(end))
            }
            Progress::At(cursor) => Self::Continued(cursor.raised(floor).capped(end)),
            Progress::Left(cursor) if cursor.messages > end => Self::Entered(Cursor::at(joined)),
            Progress::Left(cursor) => Self::Entered(cursor.raised(floor)),
            Progress::Unread if is_resumed => Self::Entered(Cursor::at(screen.min(first))),
            Progress::Unread => Self::First(Cursor::at(screen)),
        }
    }

    pub fn cursor(self) -> Cursor {
        let (Self::First(cursor)
        | Self::Continued(cursor)
        | Self::Returned(cursor)
        | Self::Entered(cursor)) = self;
        cursor
    }
}

#[test]
fn streams_start_as_the_vectors_say() {
    use serde_json::{Value, from_str, from_value};

    let vectors: Value = from_str(include_str!("../../../../vectors/starts.json")).unwrap();
    for case in vectors["cases"].as_array().unwrap() {
        let number = |name: &str| case[name].as_u64().unwrap();
        let cursor = |name: &str| {
            let pair: Option<[u64; 2]> = from_value(case[name].clone()).unwrap();
            pair.map(|[commits, messages]| Cursor { commits, messages })
        };
        let [floor, joined, end, screen] = ["floor", "joined", "end", "screen"].map(number);
        let left = cursor("left").map_or(Progress::Unread, Progress::Left);
        let progress = cursor("cursor").map_or(left, Progress::At);
        let first = case["first"].as_u64().unwrap_or(joined);
        let (admission, is_resumed) =
            (Admission { floor, first, joined, end }, case["resumed"] == true);
        let start = Start::of(admission, progress, is_resumed, screen);
        let expected =
            format!("{}({:?})", case["kind"].as_str().unwrap(), cursor("start").unwrap());
        assert_eq!(format!("{start:?}"), expected, "{}", case["name"]);
    }
}
