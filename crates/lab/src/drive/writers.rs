//! Signs entries, sends them, and records what became of them.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::{Client, Error, Group, Writer};
use guildhall_judge::translate;
use guildhall_protocol::verify;
use guildhall_protocol::{Addressed, Content, Entry};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use super::World;
use super::delays::stamped_salt;
use super::member::Style;
use super::raw::VALID_S;
use crate::plan::{Author, GroupNumber, Micros, ServerNumber, UserNumber};
use crate::record::{Answer, Motive, Write, long_digest};

const PATHS_WARMED_AT_ONCE: usize = 128;

/// The authors of one home share its connections, and one batching writer for each group.
#[derive(Default)]
pub struct Writers {
    clients: RwLock<FxHashMap<ServerNumber, Client>>,
    writers: RwLock<FxHashMap<(ServerNumber, GroupNumber), (Writer, Group)>>,
}

/// An entry that is ready to go, and its record so far.
#[derive(Clone)]
pub struct Prepared {
    pub entry: Addressed,
    pub write: Write,
}

impl World {
    fn writer(&self, author: UserNumber, group: GroupNumber) -> (Writer, Group) {
        let home = self.plan.federation.home(author);
        if let Some(writer) = self.writers.writers.read().get(&(home, group)) {
            return writer.clone();
        }
        let client = || self.client(author, Style::Shared, Arc::new(self.net(home)));
        let client = self.writers.clients.write().entry(home).or_insert_with(client).clone();
        let new = || {
            let group = client.restore(self.current_state(group));
            (Writer::new(group.clone()), group)
        };
        self.writers.writers.write().entry((home, group)).or_insert_with(new).clone()
    }

    /// Asks for one snapshot along each path from an author's home to a first authority, so that
    /// the run begins with the connections that a running federation would have. Joiners' paths,
    /// and those to a handoff's target, stay cold.
    pub async fn warm_writers(&self) {
        let (plan, mut paths) = (&self.plan, FxHashMap::default());
        for commit in plan.commits.iter().filter(|one| self.share.has_user(plan, one.author.user)) {
            let (user, group) = (commit.author.user, commit.arrival.group);
            let path = (plan.federation.home(user), plan.group(group).tenures.last());
            paths.entry(path).or_insert((user, group));
        }
        let warm = async |(user, group)| {
            let (_, group) = self.writer(user, group);
            self.patiently(self.clock.now(), self.retrying(|| group.snapshot())).await;
        };
        stream::iter(paths.into_values()).for_each_concurrent(PATHS_WARMED_AT_ONCE, warm).await;
    }

    /// Records the lies that the writers came across, and ends them.
    pub fn close_writers(&self) {
        for ((_, number), (_, group)) in self.writers.writers.write().drain() {
            self.take_complaints(self.keys.user_number(&group.client().user()), number, &group);
        }
    }

    /// Signs `content`. A creation gives the planned circle its id.
    pub fn prepare(
        &self,
        author: Author,
        content: Content,
        motive: Motive,
        scheduled: Micros,
    ) -> Prepared {
        let group = self.group_id(self.plan.stream(author.stream).group);
        let (key, deadline) = (&self.keys.user(author.user), self.clock.wall(scheduled) + VALID_S);
        let entry = Entry::sign(
            key,
            group,
            self.stream_id(author.stream),
            stamped_salt(scheduled),
            deadline,
            content,
        );
        let message_bytes = match &entry.content {
            Content::Message { body, .. } => body.len() as u32,
            Content::Create { .. } => {
                self.name_circle(author.stream, entry.circle(group));
                0
            }
            _ => 0,
        };
        let stream = self.stream_id(author.stream);
        let write = Write {
            stream: author.stream,
            author: author.user,
            motive,
            fact: translate::fact(&mut self.users(), stream, Some(&entry)),
            entry: long_digest(&entry.hashes(group, stream).entry.0),
            message_bytes,
            scheduled,
            sent: scheduled,
            answered: scheduled,
            answer: Answer::Unknown,
        };
        Prepared { entry: Addressed { stream, entry }, write }
    }

    /// Sends an entry the way its author would, and the same one again if their client gives up.
    pub async fn send(&self, Prepared { entry, write }: Prepared) -> Answer {
        let (author, number) = (write.author, self.plan.stream(write.stream).group);
        let (writer, group) = self.writer(author, number);
        let commit = async {
            tokio::select! {
                biased;
                result = self.retrying(|| writer.commit(entry.clone())) => result,
                never = self.help_if_stranded((author, number), &group, false) => never,
            }
        };
        self.watch_write(write, commit).await
    }

    /// Runs `commit`, which sends the entry of `write`, and records what became of it.
    pub async fn watch_write(
        &self,
        mut write: Write,
        commit: impl Future<Output = Result<verify::Receipt, Error>>,
    ) -> Answer {
        let group = self.plan.stream(write.stream).group;
        write.sent = self.clock.now();
        let unanswered = |why| {
            self.recorder.part().unanswered.push(why);
            Answer::Unknown
        };
        let answer = match self.patiently(write.sent, commit).await {
            Some(Ok(receipt)) => self.saved(&write, &receipt),
            Some(Err(Error::Refused(_) | Error::InviteInvalid)) => Answer::Refused,
            Some(Err(Error::NotMember)) => Answer::NotMember,
            Some(Err(error)) => {
                self.complain(write.author, group, &error);
                unanswered(kind_of(&error))
            }
            None => unanswered("no answer by the deadline".into()),
        };
        self.record_write(write, answer);
        answer
    }

    pub fn saved(&self, write: &Write, receipt: &verify::Receipt) -> Answer {
        self.note_saved(write.stream, (receipt.position(), receipt.header().position));
        self.note_claims(write.stream, [(receipt.position(), receipt.id())]);
        Answer::Saved(translate::receipt(receipt))
    }

    pub fn record_write(&self, write: Write, answer: Answer) {
        let write = Write { answered: self.clock.now(), answer, ..write };
        self.recorder.part().answers.writes.push(write);
    }

    /// Writes something that is not traffic. True if it was saved.
    pub async fn control(&self, author: Author, content: Content) -> bool {
        let prepared = self.prepare(author, content, Motive::Control, self.clock.now());
        matches!(self.send(prepared).await, Answer::Saved(_))
    }
}

/// What `error` has in common with others of its cause.
fn kind_of(error: &Error) -> String {
    let name = |text: String| text.split([' ', '(']).next().unwrap_or_default().to_owned();
    match error {
        Error::OutcomeUnknown { cause, .. } => kind_of(cause),
        Error::OverQuota { quota, .. } => format!("OverQuota: {}", name(format!("{quota:?}"))),
        Error::Declined { problem, .. } => format!("Declined: {problem}"),
        Error::Refused(refusal) => format!("Refused: {refusal}"),
        error => name(format!("{error:?}")),
    }
}
