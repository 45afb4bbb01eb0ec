//! A channel begins in the command that lists it.

use guildhall_protocol::{Content, Entry, StreamId, Tag, hash};

use super::Sequencer;

impl Sequencer<'_> {
    /// Makes the first commit of `channel`, which is listed, unless it has one.
    pub fn begin_channel(&mut self, channel: StreamId) {
        let is_new = !self.group.streams.contains_key(&channel);
        let Some(policy) = channel.channel_policy().filter(|_| is_new) else { return };
        let salt = hash(Tag::Server, &("salt", self.salt, channel));
        let (salt, key) = (std::array::from_fn(|index| salt.0[index]), &self.group.tenure.key);
        let (format, content) = (self.rules.entry_format(), Content::BeginChannel(policy));
        let draft = Entry::unsigned_in(format, key, salt, self.time, content);
        self.sign_and_commit(channel, draft, None).expect("it is listed");
    }
}
