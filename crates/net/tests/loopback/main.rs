//! The transport on real loopback sockets.

mod calls;
mod crowds;
mod failures;
mod fixture;
mod idle_memory;
mod limits;
mod pools;
mod shedding;
mod strangers;
mod threads;
mod unread;
mod web;
