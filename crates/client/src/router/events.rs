//! What the router is told, and what it decides.

/// Milliseconds: a length of time, or a moment on the caller's own clock.
pub(crate) type Ms = u64;
/// Names a group or a request. The caller chooses it.
pub(crate) type Id = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum Way {
    Home,
    Direct,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum Kind {
    Plain,
    /// A page that a session reads by itself. An honest home may take long, so its grace is extra.
    Gap,
    /// Opens a tail again. Nobody is waiting for it, and a whole crowd may be doing the same.
    Reopen,
    /// A spot check, or the test of a silent tail. Once the home is left, it waits like a `Reopen`.
    Upkeep,
    /// The `Upkeep` of a tail that looks live, which is more frequent. If a home holds those of a
    /// crowd, only a few go around it. The others fail, and are followed by an `Upkeep`.
    Early,
    /// Goes to the authority if that can be reached, because a home's copy may be old.
    Direct,
}

/// Why a call brought no answer, or a tail ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum Failure {
    /// The server asked for this much patience.
    Busy(Ms),
    /// The server runs, and cannot answer now. Or it ended the tail, or the connection broke.
    Unavailable,
    /// No replica took a connection.
    Unreachable,
    /// One turned the connection away, since it has too many callers.
    Crowded,
    /// The server knows less of the chain than is needed, or its tail is too late.
    Behind,
    /// The home says that it alone cannot reach the authority.
    CutOff,
    /// The home says that its link is full.
    Congested,
    /// The server's own no.
    Declined,
    /// It lied, held commits back, or is not the user's home.
    Lied,
    /// The authority went back on a head that it signed, which no other way would mend.
    Disowned,
}

/// How a probe, a check or a call to a source ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum Outcome {
    /// With a verified answer.
    Answered,
    /// The server runs, and had no answer in time.
    Waiting,
    Silent,
    /// Any other way.
    Failed,
}

/// What has become of a call. Of a way that its request has left, only an answer counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum News {
    /// The server has given no sign of life for longer than a failover takes. The call goes on.
    Silent,
    /// It has given one, and so many more bytes of the reply. Or a tail that was in doubt is well.
    Heard(u64),
    Failed(Failure),
    /// Until its end, the request is now an open tail.
    Answered,
    /// The home has shown the authority's fresh word that it is overloaded. Or a direct call waits in line.
    Overloaded,
    /// The home has told an open tail that it is cut off. `Heard` takes that back.
    SentOn,
    /// The same, that its link is full.
    Congested,
    /// The home says that the request waits because it cannot reach the authority.
    Down,
}

/// What has happened to one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum Event {
    /// Only time has passed.
    Tick,
    Begin {
        request: Id,
        kind: Kind,
        limit: Option<Ms>,
    },
    Call {
        request: Id,
        way: Way,
        news: News,
    },
    End {
        request: Id,
    },
    /// The home asks for the authority's signature over a nonce.
    Challenged,
    /// The group has a new authority, or the authority new addresses. `is_located` says that a
    /// usable chain and an address of its last server are known, which at first they are not.
    Moved {
        is_located: bool,
    },
    /// A snapshot has shown the group's size.
    Counted {
        members: u64,
    },
    /// There is a new source.
    Hinted,
    Probed {
        outcome: Outcome,
    },
    Searched {
        outcome: Outcome,
        is_last: bool,
    },
    Checked {
        outcome: Outcome,
    },
    /// The user has mended what the home refused them for.
    Mended,
    /// The group is no longer used.
    Forget,
}

/// What to do for one group. A probe and a search are its errands, and it has one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize))]
pub(crate) enum Decision {
    /// Make this call, and drop the request's others. But a call to the home goes on beside a
    /// direct one, since the authority may be slower still, and the first answer wins.
    Send { request: Id, way: Way },
    /// Drop the request's calls. It is sent again later.
    Recall { request: Id },
    /// End the request with what has gone wrong.
    Fail { request: Id },
    /// End the tail, and open it again.
    Reopen { request: Id },
    /// Ask one replica of the authority for its signed time.
    Probe { limit: Ms },
    /// Ask the source at this index for the chain, and close the connection. While it has the user in
    /// line, wait for up to `line_limit` instead.
    Search { source: u32, limit: Ms, line_limit: Ms },
    /// Drop the errand, and do not report it.
    Cancel,
    /// Ask for the signed time through one replica of the home, which sends its chain first.
    Check { limit: Ms },
    /// Fetch the signature that the home asked for from one replica, and close the connection.
    Vouch,
    /// Close the connections of that way.
    Close { way: Way },
}
