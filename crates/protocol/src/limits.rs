//! Every limit that both ends of the protocol know.

use std::time::Duration;

/// How far past the authority's time an entry's deadline or a request's expiry may lie.
pub const DEADLINE_S_MAX: u32 = 300;
/// How far past it clients set them. A guess at that time may thus be two minutes slow or three fast.
pub const LIFETIME_S: u32 = 120;
/// A message's body.
pub const MESSAGE_BYTES_MAX: usize = 60 << 10;
/// The same, in a stream of format 1.
pub const FORMAT_1_MESSAGE_BYTES_MAX: usize = 32 << 10;
/// How long an offer of a place in a circle stands: 30 days.
pub const OFFER_S: u32 = 30 * 24 * 3600;
/// How long before its end a pass can be used: 30 days.
pub const PASS_S_MAX: u32 = 30 * 24 * 3600;
/// The longest timeout: 30 days.
pub const TIMEOUT_S_MAX: u32 = 30 * 24 * 3600;
/// Timeouts that run at once in one group.
pub const TIMEOUTS_MAX: u64 = 16_384;
/// How long a circle is [kept for](crate::State::kept_for) one who is out of the group: 30 days.
pub const DORMANT_S: u32 = 30 * 24 * 3600;
/// A content type, a member's or server's name, a handle, or an application key.
pub const LABEL_BYTES_MAX: usize = 64;
/// A stream's name.
pub const NAME_BYTES_MAX: usize = 200;
/// A stream's topic, or one application value.
pub const VALUE_BYTES_MAX: usize = 1024;
/// Application keys in one stream.
pub const KEYS_MAX: usize = 128;
/// Application keys and values of one stream, added up.
pub const KEYS_BYTES_MAX: usize = 8 << 10;
/// Ranges in one purge.
pub const PURGE_RANGES_MAX: usize = 256;
/// Ranges in one list of the texts that are [missing](crate::Content::Missing) after a loss.
pub const MISSING_RANGES_MAX: usize = 2048;
/// In a [guarded](crate::Rules::guarded) stream, positions in one purge by a moderator. Also in all
/// of their purges of one day that begin before what is [recent](RECENT_S), or take a senior's text.
pub const PURGE_POSITIONS_MAX: u32 = 1024;
/// In a guarded stream, the seniors whom a moderator may kick, ban or time out in any 24 hours.
pub const SENIOR_REMOVALS_MAX: u32 = 32;
/// The timeouts of people outside the group that one moderator may have running.
pub const OUTSIDERS_TIMED_OUT_MAX: u32 = 256;
/// 7 days. A moderator can purge any number of younger messages, by members who are no older.
pub const RECENT_S: u32 = 7 * 24 * 3600;
/// The longest wait of slow mode: a day.
pub const SLOW_S_MAX: u32 = 24 * 3600;
/// Records in an authority chain.
pub const CHAIN_RECORDS_MAX: usize = 1024;
/// The records of the branches that one chain has overruled or carries, together.
pub const OVERRULED_BYTES_MAX: usize = 16 << 10;
/// The orders that one chain's settlements leave, together.
pub const LEFT_ORDERS_MAX: usize = 1024;
/// The undecided rivals that a server keeps of one group's chain.
pub const RIVALS_MAX: usize = 4;
/// Addresses of one server.
pub const ADDRESSES_MAX: usize = 8;
/// One address.
pub const ADDRESS_BYTES_MAX: usize = 255;
/// Hints in an invite or a lookup.
pub const HINTS_MAX: usize = 8;
/// Records of a chain that a request hands to a home. A longer one the home fetches itself.
pub const HANDED_RECORDS_MAX: usize = 32;
/// Joins by which an authority shows a home that its users are in a group.
pub const INTRODUCED_JOINS_MAX: usize = 16;
/// Places at which a group knows one home.
pub const HOME_CONTACTS_MAX: usize = 4;
/// Members' homes that an authority names for a link.
pub const LINK_HOMES_MAX: usize = 3;
/// Hints whose vouches a request can want: all that a client keeps.
pub const WANTED_VOUCHES_MAX: usize = 16;
/// Servers whose groups one vouch is asked for.
pub const VOUCHED_SERVERS_MAX: usize = 16;
/// Groups in one vouch. The readers of further ones ask that witness themselves.
pub const VOUCHED_GROUPS_MAX: usize = 2_000_000;
/// A server's runs of which a witness keeps the last tick.
pub const WITNESSED_RUNS_MAX: usize = 3;
/// Hashes from a group up to its vouch's root.
pub const VOUCH_PATH_MAX: usize = 24;
/// How long a target keeps an owner's mandate for the source's offer.
pub const MANDATE_S: u32 = 300;
/// Heads in a mandate.
pub const MANDATE_HEADS_MAX: usize = 4096;
/// Statements in a mandate. Their commits count among its heads.
pub const MANDATE_STATEMENTS_MAX: usize = 64;
/// Homes in a mandate.
pub const MANDATE_HOMES_MAX: usize = 4;
/// Notes in a vault, and groups that it names.
pub const VAULT_NOTES_MAX: usize = 1024;
/// Homes of one user whose vaults a client reads.
pub const VAULT_HOMES_MAX: usize = 16;
/// One sealed note.
pub const NOTE_BYTES_MAX: usize = 512;
/// Entries in one request.
pub const ENTRIES_MAX: usize = 256;
/// A member in this many circles cannot enter another. One that they were the last to leave counts
/// for [`DEADLINE_S_MAX`] more.
pub const CIRCLES_MAX: usize = 1024;
/// Channels in one group, archived ones included.
pub const CHANNELS_MAX: usize = 1000;
/// Offers in one answer.
pub const OFFERS_MAX: usize = 256;
/// Streams in a snapshot. It is more than [`CIRCLES_MAX`], which format 1 did not hold to.
pub const SNAPSHOT_STREAMS_MAX: usize = 2048;
/// Once a snapshot's pages have this [weight](crate::Page::weight), the rest may be left out.
pub const SNAPSHOT_PAGES_WEIGHT: usize = 2 << 20;
/// Slots that one request searches for its user's own texts. A limit in bytes would show how much
/// was written below their floor.
pub const OWN_SLOTS: usize = 1024;
/// Slots in a page.
pub const PAGE_SLOTS_MAX: u32 = 4096;
/// A window of messages ends early once its other commits outnumber its count by so many.
pub const PAGE_OTHERS_MAX: usize = 64;
/// Pages and listings that one reader may have under way at a replica. It refuses more.
pub const READS_MAX: usize = 16;
/// Users whose rows one request asks for.
pub const NAMED_USERS_MAX: usize = 1024;
/// Rows in a page of a roster, of bans or of invites.
pub const LISTING_ROWS_MAX: u32 = 4096;
/// Tokens in the proof of a page of rows. Random keys need about three for each row.
pub const PROOF_TOKENS_MAX: usize = 128 * LISTING_ROWS_MAX as usize;
/// Steps in a tail frame.
pub const TAIL_STEPS_MAX: usize = 4 * PAGE_SLOTS_MAX as usize;
/// One frame of a response.
pub const FRAME_BYTES_MAX: usize = 48 << 20;
/// A request that has no answer after this long gets a status.
pub const FIRST_STATUS: Duration = Duration::from_millis(150);
/// Any frame of a response that goes on is followed by another within this long,
pub const STATUS_PERIOD: Duration = Duration::from_secs(1);
/// except that a tail's status is followed within this.
pub const IDLE_STATUS_PERIOD: Duration = Duration::from_secs(30);
/// This release repeats it sooner, so that a reader need not ask whether the replica lives.
pub const IDLE_STATUS_REPEAT: Duration = Duration::from_secs(6);
/// Owners of a circle in a line, each of whom first had it from the one before.
pub const CIRCLE_OWNERS_MAX: usize = 32;
/// The owners that a circle may have had before an heir, whose warrant can rest on them all.
pub const HEIR_PREDECESSORS_MAX: usize = 256;
/// An operator's reason for a block.
pub const REASON_BYTES_MAX: usize = 200;

/// Each carries about a thousand seals. Two servers that lie cannot keep a carrier busy for ever.
pub const PARCEL_ROUNDS_MAX: usize = 1024;
/// [Extensions](crate::Extensions) of one structure.
pub const EXTENSIONS_MAX: usize = 16;
/// The bytes of their values together.
pub const EXTENSIONS_BYTES_MAX: usize = 1024;
/// The jumps of one stream under one loss number. It makes no more, so all its positions keep that number.
pub const JUMPS_MAX: usize = 1024;
/// Those under all loss numbers, which its settings list.
pub const LISTED_JUMPS_MAX: usize = 16 * JUMPS_MAX;
/// How many positions one jump passes over.
pub const JUMP_POSITIONS: std::ops::Range<u64> = 1 << 28..3 << 28;
/// Groups in one [`crate::WakeUp`].
pub const WAKE_GROUPS_MAX: usize = 64;
/// Streams in one, over all its groups.
pub const WAKE_STREAMS_MAX: usize = 256;
/// Its endpoint.
pub const WAKE_ENDPOINT_BYTES_MAX: usize = 2048;
