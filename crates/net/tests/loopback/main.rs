//! The transport on real loopback sockets.

mod calls;
mod failures;
mod fixture;
mod limits;
mod threads;
mod web;
