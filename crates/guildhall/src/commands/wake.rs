//! Has the home wake a device.

use data_encoding::BASE64URL_NOPAD;
use guildhall_client::{Error, Group};
use guildhall_protocol::{Problem, StreamId};
use serde_json::json;

use crate::account::Account;
use crate::failure::{Failure, Outcome};
use crate::visit::Place;

#[derive(clap::Subcommand)]
pub enum WakeCommand {
    /// Show the key under which a device subscribes at its push service
    Key,
    /// Have one empty push sent at the next message in any of these places, or the next offer in their groups
    On {
        /// The URL that the push service has given the device
        endpoint: String,
        /// A circle counts only if it is named, since the push service learns when it has messages
        #[arg(required = true)]
        places: Vec<Place>,
        /// Not for offers
        #[arg(long)]
        no_offers: bool,
    },
    /// Have none sent
    Off {
        /// The URL that was given to `wake on`
        endpoint: String,
    },
}

impl WakeCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let client = account.client(None)?;
        let (endpoint, places, no_offers) = match self {
            Self::Key => {
                let key = BASE64URL_NOPAD.encode(&client.push_key().await.map_err(explained)?);
                return account.output.emit(json!({ "key": key }), &key);
            }
            Self::On { endpoint, places, no_offers } => (endpoint, places, no_offers),
            Self::Off { endpoint } => (endpoint, Vec::new(), true),
        };
        let mut groups = Vec::<(Group, Vec<StreamId>)>::new();
        for place in &places {
            let visit = account.visit_any(place).await?;
            account.save()?;
            match groups.iter_mut().find(|(group, _)| group.id() == visit.group.id()) {
                Some((_, streams)) => streams.push(visit.stream),
                None => groups.push((visit.group, vec![visit.stream])),
            }
        }
        let watches = groups.iter().map(|(group, streams)| group.watch(streams, !no_offers));
        let watches = futures::future::try_join_all(watches).await?;
        client.wake_for(&endpoint, watches).await.map_err(explained)?;
        let said = if places.is_empty() {
            "No push will be sent"
        } else {
            "One push will be sent at the next news"
        };
        account.output.done(json!({ "places": places.len() }), said);
        Ok(())
    }
}

fn explained(error: Error) -> Failure {
    match error {
        Error::Declined { problem: Problem::NotAllowed, .. } => Failure::from(error)
            .next("ask its operator to list your push service's host under [push]"),
        error => error.into(),
    }
}
