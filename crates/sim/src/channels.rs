//! Channels, in the runs that have any: making and changing them, and choosing which are followed.

use guildhall_client::{Error, Group};
use guildhall_protocol::{Addressed, ChannelChange, StreamId};

use crate::Cast;
use crate::cast::Guild;

/// How many a group starts with. Every user follows those.
pub const AT_FIRST: usize = 2;

impl Guild {
    /// Those that may exist, oldest first.
    pub fn channels(&self) -> Vec<StreamId> {
        self.streams.lock().iter().map(|it| it.0).filter(StreamId::is_channel).collect()
    }
}

impl Cast {
    /// An entry that creates a channel, which from now on may exist, or that changes one.
    pub async fn sign_channel(&self, guild: &Guild, handle: &Group) -> Result<Addressed, Error> {
        let (dice, channels) = (&self.stage.dice, guild.channels());
        let name = dice.pick(&["", "news", "help"]).into();
        let change = match dice.index(4) {
            kind if kind == 0 || channels.len() < AT_FIRST => {
                ChannelChange::Create { name, history: self.policy() }
            }
            1 => ChannelChange::Rename { channel: dice.pick(&channels), name },
            _ => ChannelChange::Archive {
                channel: dice.pick(&channels),
                is_archived: dice.one_in(3),
            },
        };
        let signed = handle.sign(guild.id.stream(), change.into()).await?;
        let new = signed.entry.channel(guild.id).filter(|it| !channels.contains(it));
        guild.streams.lock().extend(new.map(|channel| (channel, 0)));
        Ok(signed)
    }

    /// Has `handle` follow the first channels, and maybe another.
    pub fn follow_some(&self, guild: &Guild, handle: &Group) {
        for (index, channel) in guild.channels().into_iter().enumerate() {
            if index < AT_FIRST || self.stage.dice.one_in(3) {
                handle.follow(channel).expect("it is a channel");
            }
        }
    }
}
