//! The client of the storage servers.
//!
//! A [`Writer`] turns bytes into stripes with parity, a [`Reader`] turns them back, and an
//! [`Image`] finds the bytes of a file among them. None of these waits for a server that is down
//! or slow if the others can do without it. What is written is not durable until
//! [`Servers::seal`] says so.

mod group;
mod image;
mod limits;
mod mend;
mod parity;
mod reader;
mod remote;
mod servers;
mod stalls;
mod writer;

pub use image::Image;
pub use mend::mend;
pub use reader::Reader;
pub use remote::Remote;
pub use servers::{Lacking, Servers};
pub use writer::Writer;
