//! Guildhall's formats, hashes, proofs, fold and verifier. Nothing here does I/O.
//!
//! - What is written: [`Entry`], [`Slot`], [`Header`], and the authority [`Chain`].
//! - What it adds up to: [`State`], by the fold. A [`Ledger`] pairs it with a stream's [`Tip`].
//! - What is sent: [`Request`] and [`Frame`]. A frame is only a claim.
//! - What a reader may believe: the types in [`verify`], which only its checks can make.

mod admission;
mod amendment;
mod annex;
mod binding;
pub mod bounded;
mod branches;
mod certificate;
mod certify;
mod chain;
mod channel;
mod codec;
mod contact;
mod counts;
mod crowd;
mod decoder;
mod disputes;
mod effects;
mod ending;
mod entrustment;
mod entry;
mod evidence;
mod excerpt;
mod extensions;
mod fold;
mod form;
mod frame;
mod ids;
mod index;
mod invite;
mod jumps;
mod keyring;
mod keys;
mod later;
mod ledger;
pub mod limits;
mod loss;
mod makers;
mod mandate;
mod map;
mod markers;
mod message;
mod meters;
mod name_users;
mod names;
mod ordered;
mod overload;
mod overruling;
mod owed;
mod packing;
mod parcel;
mod past;
mod phrase;
mod placed;
mod policy;
mod positions;
mod preview;
mod refusal;
mod request;
mod residence;
mod roots;
mod rows;
mod rules;
mod settings;
mod settlement;
mod sha256;
mod skip;
mod slot;
mod state;
mod text;
mod tick;
mod ties;
mod timeouts;
mod tip;
pub mod tree;
mod turns;
mod vault;
pub mod verify;
mod vouch;
mod wake_up;
mod warrant;
mod window;

pub use admission::{Admission, Pass, PassProof};
pub use amendment::{Amendment, Provision, Provisions, STANDING_CHARTER_VERSION};
pub use annex::Annex;
pub use binding::{Binding, HomeProof};
pub use branches::{Contest, Endorsement};
pub use certificate::{ByUser, Certificate, Cosignature, Keys, Signer, recovery_id};
pub use chain::{
    Card, Chain, ChainError, ChainPart, Charter, Genesis, Handoff, Order, OwnerChange,
    RECORD_VERSION, Record, Succession, Tenure,
};
pub use channel::{Channel, ChannelChange, Channels, Modes, Subject, Superseded};
pub use codec::{
    DecodeError, FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_VERSION, Tag, Tagged, decode,
    encode, encode_into, hash,
};
pub use contact::Contact;
pub use counts::Counts;
pub use crowd::{Crowd, Mark};
pub use ending::Ending;
pub use entrustment::Entrustment;
pub use entry::{Addressed, Class, Content, Entry, EntryHashes, Positions, Salt};
pub use evidence::{Evidence, EvidenceError, Finding, Precedents};
pub use excerpt::HeadPath;
pub use extensions::{Extension, Extensions, ShortExtension};
pub use fold::Facts;
pub use frame::{
    Attestation, BelowFloor, ClockFault, Frame, HandoffOutcome, Head, HeadProof, Inclusion,
    Listing, Offer, Page, Problem, Span, Statement, Status, Step, StreamSnapshot, TailFrame,
    Verdict,
};
pub use ids::{
    CommitId, GroupId, Hash, ParseIdError, PublicKey, RecoveryId, Signature, StreamId, Time,
};
pub use index::{Index, PlacedHead, Position};
pub use invite::{Hint, InviteLink, LinkError};
pub use jumps::{Jump, Jumps};
pub use keyring::{KeyError, Keyring};
pub use keys::{Claim, SecretKey, Signed};
pub use ledger::{Ledger, Move, Refold, ReplayError};
pub use loss::{LOSS_LEAD_MAX, Loss, LossOrder, NewOwner};
pub use makers::Makers;
pub use mandate::{Mandate, Terms};
#[cfg(feature = "planted")]
pub use map::ROWS_WALKED;
pub use map::{
    Both, JOB_ROWS, MapProof, MapProofError, MapValue, MerkleMap, Share, Token, path_start,
};
pub use markers::{Markers, SealedMarkers};
pub use message::{
    Additions, Mismatch, WIRE_VERSION, decode_message, decode_versioned, decode_weighed,
    decode_with_additions, encode_versioned,
};
pub use meters::{Counter, Meter, MeterRows, Meters};
pub use name_users::NameUser;
pub use names::Names;
pub use ordered::SealedSignatures;
pub use overload::Overload;
pub use overruling::Overruling;
pub use owed::Owed;
pub use packing::{pack_number, unpack_number};
pub use parcel::{Delivery, Parcel};
pub use past::Past;
pub use phrase::{Phrase, PhraseError};
pub use placed::{Indexed, Placed};
pub use policy::{Block, Blocked, Quota};
pub use positions::{Numbering, loss_of, within_loss};
pub use preview::Preview;
pub use refusal::Refusal;
pub use request::{
    Ask, CopyChoice, Lookup, MapName, Nonce, Open, Operation, Registration, Relayed, Reopen,
    Request, Secret, Submit, TailMode, Want,
};
pub use residence::{KeyChange, KeyHead, Residence};
pub use roots::{RootChange, Roots};
pub use rows::{Gate, Invite, InviteTerms, Member, Origin, Profile, Role};
pub use rules::{Rule, Rules};
pub use settings::{Closing, Policy, Setting, Settings};
pub use settlement::{CarriedBranch, Settlement};
pub use skip::{Last, Skip, Skips};
pub use slot::{Authorship, Header, Slot, Slots};
pub use state::State;
pub use text::{Cover, Naming};
pub use tick::Tick;
pub use ties::{InviteTag, invite_tag};
pub use tip::{LinkFault, Opening, Tip};
pub use turns::{NO_TURN, Turns};
pub use vault::{Deposit, Gap, Note, Recall, Relisting, Sealed, Unregistration, Vault};
pub use vouch::{Staple, Staples, Vouch, VouchTree, Wanted};
pub use wake_up::{WakeUp, Watch};
pub use warrant::{Due, Grantor, Right, Source, Warrants};
pub use window::Window;
