//! Places in circles: offering one, and answering an offer.

use bytes::Bytes;
use guildhall_protocol::verify::{Receipt, VerifiedOffers, Verifier};
use guildhall_protocol::{Ask, Content, Frame, Offer, Operation, PublicKey, StreamId, Verdict};

use crate::ask::Asker;
use crate::question::{Question, Routing, Setback};
use crate::{Error, Group};

struct Offers {
    after: StreamId,
    asker: Asker,
}

impl Question for Offers {
    type Sent = Ask;
    type Answer = VerifiedOffers;

    fn routing(&self) -> Routing {
        Routing::History
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Bytes, Ask), Error> {
        Ok(self.asker.sign(group, tenure, via, Operation::Offers { after: self.after }))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<VerifiedOffers, Setback> {
        match frame {
            Frame::Verdicts(signed)
                if matches!(signed.value.verdicts[..], [Verdict::Offers(_)]) =>
            {
                Ok(verifier.offers(&ask, &signed)?)
            }
            frame => Err(self.asker.other(group, verifier, &ask, frame)),
        }
    }
}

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
            let page = self.exchange(&mut Offers { after, asker: Asker::default() }).await?;
            offers.extend_from_slice(page.offers());
            next = page.next();
        }
        Ok(offers)
    }

    /// Enters a circle that has made the user an offer. An open session then shows it.
    pub async fn accept(&self, circle: StreamId) -> Result<Receipt, Error> {
        self.write(circle, Content::Accept).await
    }

    /// Turns an offer down. The circle's members see that.
    pub async fn decline(&self, circle: StreamId) -> Result<Receipt, Error> {
        self.write(circle, Content::Decline).await
    }
}
