//! Guildhall's formats, hashes, proofs, fold and verifier. Nothing here does I/O.
//!
//! - What is written: [`Entry`], [`Slot`], [`Header`], and the authority [`Chain`].
//! - What it adds up to: [`State`], by the fold. A [`Ledger`] pairs it with a stream's [`Tip`].
//! - What is sent: [`Request`] and [`Frame`]. A frame is only a claim.
//! - What a reader may believe: the types in [`verify`], which only its checks can make.
//!
//! Each of those rests only on what comes before it, and all on ids, keys and the encoding.

mod admission;
mod amendment;
mod annex;
mod ask;
mod binding;
mod bound_key;
pub mod bounded;
mod card;
mod certificate;
mod chain;
mod change;
mod channel;
mod codec;
mod contact;
mod content;
mod counts;
mod cover;
mod crowd;
mod decoder;
mod ending;
mod entrustment;
mod entry;
mod evidence;
mod excerpt;
mod extensions;
mod fold;
mod form;
mod frame;
mod head_path;
mod ids;
mod index;
mod invite;
mod jumps;
mod keyring;
mod keys;
mod ledger;
pub mod limits;
mod loss;
mod makers;
mod mandate;
mod map;
mod markers;
mod marks;
mod message;
mod meters;
mod modes;
mod name_users;
mod names;
mod overload;
mod owed;
mod packing;
mod parcel;
mod past;
mod phrase;
mod placed;
#[cfg(feature = "planted")]
pub mod planted;
mod policy;
mod positions;
mod preview;
mod problem;
mod record;
mod refusal;
mod request;
mod residence;
mod roots;
mod rows;
mod rules;
mod settings;
mod sha256;
mod skip;
mod slot;
mod standing;
mod state;
mod statement;
mod submit;
mod text;
mod tick;
mod ties;
mod tip;
pub mod tree;
mod turns;
mod varint;
mod vault;
pub mod verify;
mod vouch;
mod wake_up;
mod warrant;
mod window;
mod wire_version;

pub use admission::{Admission, Pass, PassProof};
pub use amendment::{Amendment, Provision, Provisions, STANDING_CHARTER_VERSION};
pub use annex::Annex;
pub use ask::{Ask, MapName, Nonce, Open, Operation, Secret, Want};
pub use binding::{Binding, HomeProof};
pub use card::Card;
pub use certificate::{ByUser, Certificate, Cosignature, Keys, Signer, recovery_id};
pub use chain::{Chain, ChainError, Contest, LOSS_LEAD_MAX, Tenure};
pub use change::{ChannelChange, Closing, Policy, Rule, Setting};
pub use channel::{Channel, Channels};
pub use codec::{
    DecodeError, FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_VERSION, Tag, Tagged, decode,
    encode, encode_into, hash,
};
pub use contact::Contact;
pub use content::{Class, Content};
pub use counts::Counts;
pub use cover::{Cover, Naming};
pub use crowd::{Crowd, Mark};
pub use ending::Ending;
pub use entrustment::Entrustment;
pub use entry::{Addressed, Entry, EntryHashes};
pub use evidence::{Evidence, EvidenceError, Finding, Precedents};
pub use extensions::{Extension, Extensions, ShortExtension};
pub use frame::{
    BelowFloor, Frame, HeadProof, Inclusion, Listing, Page, Span, Status, Step, StreamSnapshot,
    TailFrame,
};
pub use head_path::HeadPath;
pub use ids::{
    CommitId, GroupId, Hash, ParseIdError, PublicKey, RecoveryId, Salt, Signature, StreamId, Time,
};
pub use index::{Index, Position, Positions, loss_of, within_loss};
pub use invite::{Hint, InviteLink, LinkError};
pub use jumps::{Jump, Jumps};
pub use keyring::{KeyError, Keyring};
pub use keys::{Claim, SecretKey, Signed};
pub use ledger::{Ledger, Move, Refold, ReplayError};
pub use loss::{CarriedBranch, Loss, LossOrder, NewOwner, Overruling, Settlement};
pub use makers::Makers;
pub use mandate::{Mandate, Terms};
#[cfg(feature = "planted")]
pub use map::ROWS_WALKED;
pub use map::{
    Both, JOB_ROWS, MapProof, MapProofError, MapValue, MerkleMap, Share, Token, path_start,
};
pub use markers::{Markers, SealedMarkers};
pub use message::{
    Additions, decode_message, decode_versioned, decode_weighed, decode_with_additions,
    encode_versioned,
};
pub use meters::{Counter, Meter, MeterRows, Meters};
pub use modes::{Modes, TailMode};
pub use name_users::NameUser;
pub use names::Names;
pub use overload::Overload;
pub use owed::Owed;
pub use parcel::{Delivery, Parcel};
pub use past::Past;
pub use phrase::{Phrase, PhraseError};
pub use placed::{Indexed, Placed, PlacedHead};
pub use policy::{Block, Blocked, Quota};
pub use positions::Numbering;
pub use preview::Preview;
pub use problem::Problem;
pub use record::{
    ChainPart, Charter, Genesis, Handoff, Order, OwnerChange, RECORD_VERSION, Record, Succession,
};
pub use refusal::Refusal;
pub use request::{
    Attestation, CopyChoice, Endorsement, Lookup, Registration, Relayed, Reopen, Request,
};
pub use residence::{KeyChange, KeyHead, Residence};
pub use roots::{RootChange, Roots};
pub use rows::{Gate, Invite, InviteTerms, Member, Origin, Profile, Role};
pub use rules::Rules;
pub use settings::Settings;
pub use skip::{Last, Skip, Skips};
pub use slot::{Authorship, Facts, Head, Header, Slot, Slots};
pub use standing::{Subject, Superseded};
pub use state::State;
pub use statement::{ClockFault, HandoffOutcome, Offer, Statement, Verdict};
pub use submit::{SealedSignatures, Submit};
pub use tick::Tick;
pub use ties::{InviteTag, invite_tag};
pub use tip::{LinkFault, Opening, Tip};
pub use turns::{NO_TURN, Turns};
pub use varint::{pack_number, unpack_number};
pub use vault::{Deposit, Gap, Note, Recall, Relisting, Sealed, Unregistration, Vault};
pub use vouch::{Staple, Staples, Vouch, VouchTree, Wanted};
pub use wake_up::{WakeUp, Watch};
pub use warrant::{Due, Grantor, Right, Source, Warrants};
pub use window::Window;
pub use wire_version::{Mismatch, WIRE_VERSION};
