//! What dishonest servers can do, and what they do in one run.

use crate::dice::Dice;

/// One way to lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    // Blind, on any frame of an answer.
    AlterFrame,
    DropFrame,
    DelayFrame,
    RepeatFrame,
    SwapFrames,
    /// A frame from any earlier answer, to anyone.
    ReplayFrame,
    EndAnswer,
    // Blind, on any request.
    AlterRequest,
    DropRequest,
    /// Any earlier request, perhaps altered, to any server.
    ReplayRequest,
    /// One field of a request or a frame, so that it still decodes.
    AlterField,
    // On pages, tails and chains.
    RestorePurgedText,
    CensorMessage,
    /// Other text in a page that a home may keep.
    PoisonPage,
    ShortenChain,
    /// Leaves out the entries that gave the right to a purge, an expiry or a floor.
    DropWarrant,
    /// Passes over a message in a page or a tail, with a skip that links.
    SkipMessage,
    // On users' entries.
    SubmitToWrongStream,
    SubmitLate,
    // To read on.
    /// Sends a member's own request to that member's home.
    ReplayOpen,
    /// The same with a new nonce and no signature. When the home passes it on, it is answered.
    ForgeOpen,
    // On a trunk.
    /// Asks for readers of other homes, and for streams from any position.
    FollowStranger,
    /// Never says that a reader has gone.
    KeepFollowing,
    /// Grants every stream to everyone.
    ForgeGrant,
    SpeakForOtherTenure,
    HideHandoff,
    // To hold a user up.
    FalseWait,
    MuteTail,
    SlowTail,
    // With tenure keys.
    SignForLaterTenure,
    SignFork,
    SignAfterRelease,
    /// Continues a snapshot with a purge by a key that no owner has promoted.
    PuppetPurge,
    /// Swaps a message from before its tenure, and sets the true seals on the new tree.
    RebuildHistory,
    /// Shows another server a head that an old key signed, as if that server had lost it.
    FalseWitness,
    /// Says that a renewal has stalled. Later it makes a rival tenure of the order, and takes the
    /// requests that this is sent to the true one.
    KeepOrder,
    // As a handoff's source.
    /// Has one order accepted twice, and later releases to the key that was never used.
    OfferTwice,
    /// Before the seals, a member's waiting entry with a step that the target must refuse.
    WrongStep,
    /// A false slot where the target has the true one, and a purge that only the false one allows.
    FalseOverlap,
    ForgeEntry,
    // As a handoff's target.
    FalseSizes,
    SettleEarly,
}

pub const MOVES: &[Move] = {
    use Move::*;
    &[
        AlterFrame,
        DropFrame,
        DelayFrame,
        RepeatFrame,
        SwapFrames,
        ReplayFrame,
        EndAnswer,
        AlterRequest,
        DropRequest,
        ReplayRequest,
        AlterField,
        RestorePurgedText,
        CensorMessage,
        PoisonPage,
        ShortenChain,
        SubmitToWrongStream,
        SubmitLate,
        ReplayOpen,
        ForgeOpen,
        FollowStranger,
        KeepFollowing,
        ForgeGrant,
        SpeakForOtherTenure,
        HideHandoff,
        FalseWait,
        MuteTail,
        SlowTail,
        SignForLaterTenure,
        SignFork,
        SignAfterRelease,
        RebuildHistory,
        FalseWitness,
        KeepOrder,
        OfferTwice,
        WrongStep,
        FalseOverlap,
        ForgeEntry,
        FalseSizes,
        SettleEarly,
        DropWarrant,
        PuppetPurge,
        SkipMessage,
    ]
};

/// What a server is to the one that it lies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Home,
    Authority,
    FormerAuthority,
    Source,
    Target,
}

#[derive(Debug, Default)]
pub struct Dishonesty {
    /// The dishonest servers, by their index among the operators.
    pub servers: Vec<usize>,
    pub moves: Vec<Move>,
    /// One message in this many meets a blind move.
    pub odds: u64,
    /// The longest pause between a server's errands.
    pub errand_gap_ms: u64,
}

impl Dishonesty {
    /// Half of all runs have some. One server that can govern always stays honest.
    pub fn draw(dice: &Dice, authorities: usize) -> Self {
        let (governing, home) = (dice.index(authorities), authorities);
        let choices: [(&[usize], _); _] =
            [(&[], 6), (&[governing], 4), (&[home], 1), (&[governing, home], 1)];
        Self {
            servers: dice.weighted(&choices).to_vec(),
            moves: MOVES.iter().copied().filter(|_| !dice.one_in(3)).collect(),
            odds: dice.pick(&[3, 10, 40]),
            errand_gap_ms: dice.pick(&[100, 400]),
        }
    }
}
