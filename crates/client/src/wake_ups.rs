//! Has the home wake this device, by an empty Web Push.

use bytes::Bytes;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Frame, Hash, Offer, Operation, Refusal, Request, StreamId, WakeUp, Watch, Window,
};

use crate::query::Query;
use crate::question::Routing;
use crate::{Client, Error, Group};

impl Group {
    /// What [`Client::wake_for`] needs of this group: from now on, others' messages in `streams` are
    /// news, and so is any change of the user's `offers`. The push service learns when there is news.
    pub async fn watch(&self, streams: &[StreamId], offers: bool) -> Result<Watch, Error> {
        let home = self.client().account().ok_or(Error::NoHome)?.server();
        let mut streams = streams.to_vec();
        streams.sort_unstable();
        streams.dedup();
        let channels = streams.iter().copied().filter(StreamId::is_channel).collect();
        let check = Operation::Check { held: Hash::ZERO, channels };
        let mut query = Query::new(check, Routing::Live, |verifier, ask, signed| {
            verifier.heads(ask, signed).map(|_| (ask.clone(), signed.clone()))
        });
        query.asker.extensions = Watch::extensions(&streams);
        let (ask, heads) = self.exchange(&mut query).await?;
        let is_shown = |stream: &StreamId| heads.value.heads.iter().any(|it| it.stream == *stream);
        if !streams.iter().chain([&self.id().stream()]).all(is_shown) {
            return Err(Refusal::NoAccess.into());
        }
        // Another home would be sent nothing, and could only wake the device to say so.
        if ask.via.is_none() && self.chain().is_none_or(|it| it.current().server != home) {
            let wide = self.read(self.id().stream(), Window::NONE).await?.stream;
            (wide.member().profile.home == Some(home)).then_some(()).ok_or(Refusal::WrongHome)?;
        }
        let offers = if offers { Some(Offer::digest(&self.offers().await?)) } else { None };
        Ok(Watch { ask, heads, streams, offers })
    }
}

impl Client {
    /// The key under which the device subscribes at its push service: the `applicationServerKey`.
    pub async fn push_key(&self) -> Result<Bytes, Error> {
        let home = self.account().ok_or(Error::NoHome)?;
        match self.call(home, &Request::PushKey).await? {
            Frame::PushKey(key) => Ok(key),
            _ => Err(Error::Lied { server: home.server(), lie: Lie::Shape }),
        }
    }

    /// Has the home send one empty push to `endpoint` at the first news in `watches`. Once woken, call
    /// this again with new ones, and only then read, so that nothing falls in between.
    /// It replaces the last call for that endpoint, and with no watches cancels it.
    pub async fn wake_for(&self, endpoint: &str, watches: Vec<Watch>) -> Result<(), Error> {
        let home = self.account().ok_or(Error::NoHome)?.server();
        let (user, certificate) = (self.user(), self.keyring().credential());
        let asked = WakeUp { user, home, endpoint: endpoint.into(), watches, certificate };
        let is_sound = asked.broken_rule().is_none();
        let request = Request::WakeUp(self.key().sign(asked));
        if !is_sound || request.to_bytes().len() > guildhall_host::Route::Client.request_bytes_max()
        {
            return Err(Refusal::TooLarge.into());
        }
        self.change_account(|_, _| request.clone()).await
    }
}
