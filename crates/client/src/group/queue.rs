//! Entries that wait for their verdicts, and which of them the next request carries.

use std::collections::BTreeMap;
use std::time::Duration;

use guildhall_host::Route;
use guildhall_protocol::limits::{ENTRIES_MAX, MESSAGE_BYTES_MAX};
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Addressed, Content, PublicKey, Refusal, Time, encode};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::error::{Error, refused};

/// Requests under way. When all are full they hold what a server admits for one stream, so one
/// writer alone is never told to wait.
const REQUESTS_MAX: usize = 16;
/// The bytes under way at first, and at least. A link of 150 kbit/s needs 3.5 s for them.
const WINDOW_MIN: usize = 64 << 10;
const _: () = assert!(WINDOW_MIN > MESSAGE_BYTES_MAX + OVERHEAD_BYTES);
/// Later they are what the link has been seen to carry in this long.
const WINDOW_TIME: Duration = Duration::from_secs(2);
/// More than a message's entry takes beside its body, and than a request beside its entries.
const OVERHEAD_BYTES: usize = 256;

pub(crate) type Verdict = Result<Receipt, Error>;

/// Which entries must be committed in their order.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Order {
    /// Each author's. They wait while another request has one of that author's.
    ByAuthor,
    /// All. A relay gets them [sealed](guildhall_protocol::Submit::sealed), so perhaps only the first gets a verdict.
    Kept,
}

/// Whose entry it is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Signer {
    /// The caller has it, and may have sent it before.
    Caller,
    /// Until it leaves, nobody else has it, so it may be signed anew.
    Library,
}

/// In an ordered queue each request first repeats the earlier entries that have no verdict yet.
/// An entry commits only once, so whichever request arrives first, they commit in order.
pub(crate) struct Queue {
    pub order: Order,
    /// Both by the order of the calls.
    unsent: BTreeMap<u64, Queued>,
    sent: BTreeMap<u64, Queued>,
    /// How many of `sent` each author has.
    sent_by: BTreeMap<PublicKey, usize>,
    last_place: u64,
    /// Each by its name, with how many of the entries that it was the first to carry still wait.
    requests: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    bytes_under_way: usize,
    bytes_answered: u64,
    window: usize,
    /// A task is about to take the next batch.
    pub is_scheduled: bool,
    /// Why the last request failed, unless one has been answered since.
    pub failure: watch::Sender<Option<Error>>,
}

struct Queued {
    /// `None` while it is being signed.
    entry: Option<Addressed>,
    signer: Signer,
    verdict: oneshot::Sender<Verdict>,
    /// The request whose failure is its own.
    request: u64,
    /// Other requests have carried it too.
    is_repeated: bool,
    /// It may have failed for the sake of others.
    goes_alone: bool,
    /// Dropped with it.
    watchers: Vec<oneshot::Sender<()>>,
}

/// What one request carries.
pub(crate) struct Batch {
    name: u64,
    places: Vec<u64>,
    pub signers: Vec<Signer>,
    bytes: usize,
    /// When it left, and how many bytes had been answered by then.
    began: (Instant, u64),
    /// Ends once nobody waits for it.
    pub abandoned: oneshot::Receiver<()>,
}

fn size_bytes(entry: &Addressed) -> usize {
    match &entry.entry.content {
        Content::Message { body, .. } => body.len() + OVERHEAD_BYTES,
        _ => encode(entry).len(),
    }
}

impl Queue {
    pub fn new(order: Order) -> Self {
        Self {
            order,
            unsent: BTreeMap::new(),
            sent: BTreeMap::new(),
            sent_by: BTreeMap::new(),
            last_place: 0,
            requests: BTreeMap::new(),
            bytes_under_way: 0,
            bytes_answered: 0,
            window: WINDOW_MIN,
            is_scheduled: false,
            failure: watch::Sender::new(None),
        }
    }

    /// A place behind all others. Nothing behind it leaves until it is filled or withdrawn.
    pub fn reserve(&mut self, signer: Signer) -> (u64, oneshot::Receiver<Verdict>) {
        let (verdict, receiver) = oneshot::channel();
        self.last_place += 1;
        let (entry, request, is_repeated, goes_alone, watchers) = Default::default();
        let queued = Queued { entry, signer, verdict, request, is_repeated, goes_alone, watchers };
        self.unsent.insert(self.last_place, queued);
        (self.last_place, receiver)
    }

    /// Fails once the last place is left, or at once if there is none.
    pub fn watch_last(&mut self) -> oneshot::Receiver<()> {
        let (watcher, left) = oneshot::channel();
        let lasts = [self.unsent.last_entry(), self.sent.last_entry()].into_iter().flatten();
        if let Some(last) = lasts.max_by_key(|last| *last.key()) {
            last.into_mut().watchers.push(watcher);
        }
        left
    }

    pub fn fill(&mut self, place: u64, entry: Addressed) {
        self.unsent.entry(place).and_modify(|queued| queued.entry = Some(entry));
    }

    pub fn withdraw(&mut self, place: u64) {
        self.remove(place);
    }

    /// Ends the wait of one entry that has no verdict.
    pub fn give_up(&mut self, place: u64, cause: Error) {
        self.fail(place, cause, self.sent.contains_key(&place));
    }

    /// Those of the next unsent entries that wait for no earlier one of their author's.
    fn next_to_leave(&self) -> impl Iterator<Item = (&u64, &Queued)> {
        let waits = |it: &Addressed| self.sent_by.contains_key(&it.entry.author);
        let next = self.unsent.iter().take(ENTRIES_MAX);
        next.filter(move |(_, it)| {
            self.order == Order::Kept || !it.entry.as_ref().is_some_and(waits)
        })
    }

    pub fn may_send(&self) -> bool {
        let first = self.next_to_leave().next().and_then(|(_, queued)| queued.entry.as_ref());
        first.is_some_and(|entry| {
            self.requests.len() < REQUESTS_MAX
                && self.bytes_under_way + size_bytes(entry) <= self.window
        })
    }

    /// `renew` sees each of the library's entries just before it first leaves.
    pub fn take(
        &mut self,
        now: Time,
        renew: impl Fn(&mut Addressed),
    ) -> Option<(Batch, Vec<Addressed>)> {
        let (&first, _) = self.next_to_leave().next().filter(|_| self.may_send())?;
        let is_ordered = self.order == Order::Kept;
        let repeated = self.sent.range(..if is_ordered { first } else { 0 });
        let room = (self.window - self.bytes_under_way)
            .min(Route::Client.request_bytes_max() - 16 * OVERHEAD_BYTES);
        let (mut places, mut bytes) = (Vec::new(), 0);
        let (mut epoch, mut has_late) = (None, false);
        let overtaken = self.sent.range(first..).next().filter(|_| is_ordered);
        let fresh =
            self.next_to_leave().take_while(|(place, _)| overtaken.is_none_or(|it| *place < it.0));
        for (&place, queued) in repeated.chain(fresh).take(ENTRIES_MAX) {
            let goes_alone = |place| self.unsent.get(place).is_some_and(|it| it.goes_alone);
            let waits = places.first().is_some_and(|first| goes_alone(first) || goes_alone(&place));
            let entry = queued.entry.as_ref().filter(|_| !waits);
            let Some(entry) = entry.filter(|it| bytes + size_bytes(it) <= room) else { break };
            let is_late = queued.signer == Signer::Library
                && self.sent.contains_key(&place)
                && entry.entry.deadline < now;
            // It could land while one that is late, or names an ended epoch, is signed anew.
            if epoch.is_some() && epoch != entry.entry.epoch() || has_late && !is_late {
                break;
            }
            (epoch, has_late) = (entry.entry.epoch(), is_late);
            bytes += size_bytes(entry);
            places.push(place);
        }
        places.last().filter(|last| **last >= first)?;
        self.last_place += 1;
        let (name, mut own) = (self.last_place, 0);
        for place in &places {
            if let Some(mut queued) = self.unsent.remove(place) {
                if queued.signer == Signer::Library && !queued.is_repeated {
                    queued.entry.iter_mut().for_each(&renew);
                }
                if let Some(signed) = &queued.entry {
                    *self.sent_by.entry(signed.entry.author).or_default() += 1;
                }
                self.sent.insert(*place, Queued { request: name, ..queued });
                own += 1;
            } else {
                self.sent.entry(*place).and_modify(|queued| queued.is_repeated = true);
            }
        }
        let entries = places.iter().filter_map(|place| self.sent[place].entry.clone()).collect();
        let signers = places.iter().map(|place| self.sent[place].signer).collect();
        let (wanted, abandoned) = oneshot::channel();
        self.requests.insert(name, (own, wanted));
        self.bytes_under_way += bytes;
        let began = (Instant::now(), self.bytes_answered);
        Some((Batch { name, places, signers, bytes, began, abandoned }, entries))
    }

    /// `renewed` gives what is to be sent in place of an entry that was refused.
    pub fn answered<'a>(
        &mut self,
        batch: &Batch,
        verdicts: impl Iterator<Item = (Result<Receipt, Refusal>, &'a Addressed)>,
        renewed: impl Fn(&Addressed, Refusal) -> Option<Addressed>,
    ) {
        for (place, (result, entry)) in batch.places.iter().zip(verdicts) {
            // An earlier request may have carried an earlier signing.
            let queued = self.sent.get(place).or(self.unsent.get(place));
            let is_its = queued.is_some_and(|it| {
                it.entry.as_ref().is_some_and(|it| it.entry.signature == entry.entry.signature)
            });
            let Some(queued) = is_its.then(|| self.remove(*place)).flatten() else { continue };
            let refusal = result.err().filter(|_| queued.signer == Signer::Library);
            match refusal.and_then(|refusal| renewed(entry, refusal)) {
                entry @ Some(_) => {
                    // A second lapse is the caller's, or a call might never end.
                    let has_lapsed = refusal == Some(Refusal::DeadlinePassed);
                    let signer = if has_lapsed { Signer::Caller } else { queued.signer };
                    let queued = Queued { entry, signer, is_repeated: false, ..queued };
                    self.unsent.insert(*place, queued);
                }
                None => {
                    drop(queued.verdict.send(result.map_err(|refusal| refused(entry, refusal))))
                }
            }
        }
        self.own_places(batch).into_iter().for_each(|place| self.take_back(place, false));
        self.bytes_answered += batch.bytes as u64;
        let (took, bytes) = (batch.began.0.elapsed(), self.bytes_answered - batch.began.1);
        let carried = (u128::from(bytes) * WINDOW_TIME.as_micros() / took.as_micros().max(1))
            .min((REQUESTS_MAX * Route::Client.request_bytes_max()) as u128);
        // A quick answer to little says nothing against what the link has carried before.
        let least = if took < WINDOW_TIME { self.window } else { WINDOW_MIN };
        self.window = least.max(carried as usize);
        self.failure.send_if_modified(|failure| failure.take().is_some());
    }

    pub fn failed(&mut self, batch: &Batch, error: Error) {
        let (cause, may_have_arrived) = match error {
            Error::OutcomeUnknown { cause, .. } => (*cause, true),
            error => (error, false),
        };
        // A full server, say, turns a message away and with it the purge that came behind.
        let is_for_others =
            matches!(cause, Error::Full { .. } | Error::OverQuota { .. } | Error::Declined { .. })
                && batch.places.len() > 1;
        for place in self.own_places(batch) {
            match is_for_others {
                true => self.take_back(place, true),
                false => self.fail(place, cause.clone(), may_have_arrived),
            }
        }
        self.window = WINDOW_MIN;
        self.failure.send_replace(Some(cause).filter(Error::is_passing));
    }

    /// Every batch ends so, whatever became of it.
    pub fn end(&mut self, batch: Batch) {
        self.requests.remove(&batch.name);
        self.bytes_under_way -= batch.bytes;
    }

    /// Of the entries that still wait for `batch`, and for no other request.
    fn own_places(&self, batch: &Batch) -> Vec<u64> {
        let is_own = |place: &u64| self.sent.get(place).is_some_and(|it| it.request == batch.name);
        batch.places.iter().copied().filter(is_own).collect()
    }

    /// Has an entry that was sent wait for another request.
    fn take_back(&mut self, place: u64, goes_alone: bool) {
        if let Some(queued) = self.remove_sent(place) {
            self.unsent.insert(place, Queued { is_repeated: true, goes_alone, ..queued });
        }
    }

    fn fail(&mut self, place: u64, cause: Error, may_have_arrived: bool) {
        let Some(Queued { entry, verdict, is_repeated, .. }) = self.remove(place) else { return };
        let is_unknown = (may_have_arrived || is_repeated) && !matches!(cause, Error::Forked(_));
        let _ = verdict.send(Err(match is_unknown {
            true => Error::OutcomeUnknown { entries: Vec::from_iter(entry), cause: cause.into() },
            false => cause,
        }));
    }

    fn remove_sent(&mut self, place: u64) -> Option<Queued> {
        let queued = self.sent.remove(&place)?;
        if let Some(author) = queued.entry.as_ref().map(|it| it.entry.author)
            && let Some(count @ 2..) = self.sent_by.remove(&author)
        {
            self.sent_by.insert(author, count - 1);
        }
        Some(queued)
    }

    fn remove(&mut self, place: u64) -> Option<Queued> {
        let Some(queued) = self.remove_sent(place) else { return self.unsent.remove(&place) };
        if let Some((waiting, _)) = self.requests.get_mut(&queued.request) {
            *waiting -= 1;
            if *waiting == 0 {
                self.requests.remove(&queued.request);
            }
        }
        Some(queued)
    }
}
