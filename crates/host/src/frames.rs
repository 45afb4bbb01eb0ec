//! Splits a reply into frames, each preceded by its length as four little-endian bytes.

use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;

use crate::{NetError, Reply};

const PREFIX_BYTES: usize = 4;
/// The room that a frame gets on the word of its prefix. Past that it grows with what has come.
const RESERVED_BYTES: usize = 320 << 10;

/// Reads frames from a reply, copying only those that span chunks.
pub struct Frames {
    reply: Reply,
    frame_bytes_max: usize,
    chunk: Bytes,
    partial: BytesMut,
    is_skipped: fn(&[u8]) -> bool,
}

impl Frames {
    /// Reads `reply`, refusing any frame over `frame_bytes_max`.
    pub fn new(reply: Reply, frame_bytes_max: usize) -> Self {
        let (chunk, partial) = Default::default();
        Self { reply, frame_bytes_max, chunk, partial, is_skipped: |_| false }
    }

    /// Drops each frame for which, with its prefix, `is_skipped` holds.
    pub fn skipping(self, is_skipped: fn(&[u8]) -> bool) -> Self {
        Self { is_skipped, ..self }
    }

    /// The next frame without its prefix, or `None` at a clean end. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>, NetError> {
        Ok(self.next_prefixed().await?.map(|frame| frame.slice(PREFIX_BYTES..)))
    }

    /// The next frame with its prefix, ready to be passed on. Safe to cancel.
    pub async fn next_prefixed(&mut self) -> Result<Option<Bytes>, NetError> {
        loop {
            while let Some(frame) = self.take()? {
                if !(self.is_skipped)(&frame) {
                    return Ok(Some(frame));
                }
            }
            match self.reply.next().await {
                Some(chunk) => self.chunk = chunk?,
                None if self.partial.is_empty() => return Ok(None),
                None => return Err(NetError::Broken("the reply ended inside a frame".into())),
            }
        }
    }

    /// Returns a whole frame, or leaves `chunk` empty.
    fn take(&mut self) -> Result<Option<Bytes>, NetError> {
        if self.partial.is_empty()
            && let Some(size) = self.frame_size(&self.chunk)?
            && size <= self.chunk.len()
        {
            return Ok(Some(self.chunk.split_to(size)));
        }
        loop {
            let size = self.frame_size(&self.partial)?;
            if size == Some(self.partial.len()) {
                return Ok(Some(std::mem::take(&mut self.partial).freeze()));
            }
            if self.chunk.is_empty() {
                return Ok(None);
            }
            let missing = size.unwrap_or(PREFIX_BYTES) - self.partial.len();
            let count = missing.min(self.chunk.len());
            if self.partial.capacity() < self.partial.len() + count {
                self.partial
                    .reserve(missing.min(3 * self.partial.len() + RESERVED_BYTES).max(count));
            }
            self.partial.extend_from_slice(&self.chunk[..count]);
            self.chunk.advance(count);
        }
    }

    fn frame_size(&self, bytes: &[u8]) -> Result<Option<usize>, NetError> {
        match bytes.first_chunk().map(|prefix| u32::from_le_bytes(*prefix) as usize) {
            Some(size) if size > self.frame_bytes_max => Err(NetError::Oversized(size)),
            size => Ok(size.map(|size| size + PREFIX_BYTES)),
        }
    }
}
