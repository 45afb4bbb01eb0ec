//! Places in circles: offering one, and answering an offer.

use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Content, Offer, Operation, PublicKey, StreamId};

use crate::query::Query;
use crate::question::Routing;
use crate::{Error, Group};

impl Group {
    /// Offers a member of the group a place in a circle. They are in once they [accept](Self::accept).
    /// The offer stands for 30 days, while the user keeps the right to invite. To withdraw it,
    /// [revoke](Self::revoke) the member's key.
    pub async fn add(&self, circle: StreamId, user: PublicKey) -> Result<Receipt, Error> {
        self.write(circle, Content::Offer { user }).await
    }

    /// The offers that the user can accept.
    pub async fn offers(&self) -> Result<Vec<Offer>, Error> {
        let (mut offers, mut next) = (Vec::new(), Some(StreamId::ZERO));
        while let Some(after) = next {
            let mut query = Query::new(
                Operation::Offers { after },
                Routing::History,
                |verifier, ask, signed| verifier.offers(ask, signed),
            );
            let page = self.exchange(&mut query).await?;
            offers.extend_from_slice(page.offers());
            next = page.next();
        }
        Ok(offers)
    }

    /// Enters a circle that has made the user an offer. An open session then shows it.
    pub async fn accept(&self, circle: StreamId) -> Result<Receipt, Error> {
        self.write(circle, Content::Accept).await
    }

    /// Turns an offer down. The circle's members see that. The receipt names no commit, since a
    /// position would show the circle's size.
    pub async fn decline(&self, circle: StreamId) -> Result<Receipt, Error> {
        self.write(circle, Content::Decline).await
    }
}
