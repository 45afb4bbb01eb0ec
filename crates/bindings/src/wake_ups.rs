//! Has the home wake this device, by an empty Web Push.

use std::sync::Arc;

use crate::client::Client;
use crate::error::Result;
use crate::group::{Group, stream_id};
use crate::runtime::run;

/// What is news in one group.
#[derive(uniffi::Record)]
pub struct Watch {
    pub group: Arc<Group>,
    /// Others' messages in these. The push service learns when there are any.
    pub streams: Vec<String>,
    /// Any change of the user's offers.
    #[uniffi(default = true)]
    pub offers: bool,
}

#[uniffi::export]
impl Client {
    /// The key under which the device subscribes at its push service.
    pub async fn push_key(&self) -> Result<Vec<u8>> {
        let client = self.0.clone();
        Ok(run(async move { client.push_key().await }).await??.into())
    }

    /// Has the home send one empty push to `endpoint` at the first news. Once woken, call this again,
    /// and only then read. It replaces the last call for that endpoint, and with no watches cancels it.
    pub async fn wake_for(&self, endpoint: String, watches: Vec<Watch>) -> Result<()> {
        let client = self.0.clone();
        run(async move {
            let watches = futures::future::try_join_all(watches.iter().map(Watch::begin)).await?;
            Ok(client.wake_for(&endpoint, watches).await?)
        })
        .await?
    }
}

impl Watch {
    async fn begin(&self) -> Result<guildhall_protocol::Watch> {
        let streams = self.streams.iter().map(|it| stream_id(it)).collect::<Result<Vec<_>>>()?;
        Ok(self.group.0.watch(&streams, self.offers).await?)
    }
}
