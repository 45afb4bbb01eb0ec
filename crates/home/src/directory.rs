//! All that a home needs of what its server has stored. Nothing here says how that is kept, or that
//! it is in the same process.

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_machine::Known;
use guildhall_protocol::{Card, ChainPart, GroupId, KeyChange, Problem, PublicKey, Signed};
use guildhall_serving::Notice;
use tokio::sync::broadcast;

/// The server's chains, cards and accounts.
///
/// Looking something up never waits, and may be behind. A home that misses something confirms, and
/// looks again.
pub trait Directory: Send + Sync + 'static {
    /// The server's own.
    fn card(&self) -> Signed<Card>;

    /// The best chain of `group`, with its authority's card.
    fn known(&self, group: GroupId) -> Option<Arc<Known>>;

    /// Whether `user` is registered.
    fn has_account(&self, user: &PublicKey) -> bool;

    /// What the server lists of the key log of `user`, if that has moved on.
    fn key_change(&self, _user: &PublicKey) -> Option<KeyChange> {
        None
    }

    /// Afterwards [`Self::known`] has all that the server had filed of `group` before the call.
    fn confirm_group(&self, group: GroupId) -> BoxFuture<'_, Result<(), Problem>>;

    /// The same for [`Self::has_account`].
    fn confirm_accounts(&self, users: Vec<PublicKey>) -> BoxFuture<'_, Result<(), Problem>>;

    /// Verifies `part`, and files what is new in it. [`Self::known`] has that at once.
    fn learn(&self, group: GroupId, part: &ChainPart);

    /// The same for what `speaker` has said in person, which may change the branch.
    fn hear<'a>(
        &'a self,
        speaker: PublicKey,
        group: GroupId,
        part: &'a ChainPart,
    ) -> BoxFuture<'a, Result<(), Problem>>;

    /// Files another server's verified card with each of its groups that has former addresses.
    fn spread_card(&self, card: Signed<Card>);

    /// How many groups one user may be the first to bring.
    fn introductions_max(&self) -> u32;

    /// What changes from now on.
    fn notices(&self) -> broadcast::Receiver<Notice>;
}
