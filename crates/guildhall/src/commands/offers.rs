//! The places in circles that the user has been offered.

use guildhall_client::{Error, Group};
use guildhall_protocol::limits::CIRCLES_MAX;
use guildhall_protocol::{Offer, Refusal, StreamId};
use serde_json::json;

use super::{receipt_json, saved};
use crate::account::Account;
use crate::failure::{Failure, Outcome};
use crate::names::{Search, short};
use crate::output::{quoted, timestamp};
use crate::people::Names;
use crate::visit::Place;

#[derive(clap::Subcommand)]
pub enum OfferCommand {
    /// List the circles in which you have been offered a place
    Offers {
        /// The group
        group: String,
    },
    /// Take a place that you were offered in a circle
    Accept {
        /// GROUP/CIRCLE
        place: Place,
    },
    /// Turn an offer down
    Decline {
        /// GROUP/CIRCLE
        place: Place,
    },
}

impl OfferCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Offers { group } => list(account, &group).await,
            Self::Accept { place } => {
                let (group, circle) = find(account, place).await?;
                let receipt = group.accept(circle).await.map_err(|error| match error {
                    Error::Refused(Refusal::TooLarge) => Failure::from(error).next(format_args!(
                        "leave a circle: a member can be in {CIRCLES_MAX} of a group's"
                    )),
                    error => error.into(),
                })?;
                saved(account.output, "Accepted", receipt);
                Ok(())
            }
            Self::Decline { place } => {
                let (group, circle) = find(account, place).await?;
                let receipt = group.decline(circle).await?;
                account.output.done(receipt_json(&receipt), "Declined: saved");
                Ok(())
            }
        }
    }
}

async fn list(account: &mut Account, group: &str) -> Outcome {
    let group = account.visit_named(group).await?.group;
    let (offers, mut names) = (group.offers().await?, Names::new(&group));
    names.look_up(offers.iter().map(|offer| offer.maker)).await?;
    offers.iter().try_for_each(|Offer { circle, name, maker, expires }| {
        account.output.emit(
            json!({ "circle": circle, "name": name, "maker": maker, "expires": expires }),
            format_args!(
                "{} {}: offered by {}, until {}",
                short(circle),
                quoted(name),
                names.of(maker),
                timestamp(*expires)
            ),
        )
    })
}

async fn find(account: &mut Account, place: Place) -> Outcome<(Group, StreamId)> {
    let Some(wanted) = place.circle else {
        return Err(Failure::usage("an offer is of a place in a circle")
            .next("name GROUP/CIRCLE, from `guildhall offers GROUP`"));
    };
    let group = account.visit_named(&place.group).await?.group;
    let mut search = Search::new("offer", &wanted);
    group.offers().await?.iter().for_each(|offer| search.offer(offer.circle, &offer.name));
    Ok((group, search.finish("offers GROUP")?))
}
