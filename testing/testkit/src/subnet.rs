use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result};

// These ports are below the ephemeral range, so no other socket takes one during a restart.
pub(crate) const CLIENT_PORT: u16 = 21080;
pub(crate) const PEER_PORT: u16 = 21081;
pub(crate) const PROXY_PORT: u16 = 21082;
const STORE_PORT: u16 = 21083;
const RESERVATION_PORT: u16 = 21084;
const FIRST_LOG_STORE_PORT: u16 = 21085;
const ARCHIVE_PORT: u16 = 21079;
const STORE_HOST: u8 = 254;
const MAX_RESERVATION_ATTEMPTS: usize = 100;

/// Exclusive use of the loopback addresses `127.A.B.*`, so that parallel clusters share no address.
pub struct Subnet {
    prefix: [u8; 2],
    _reservation: TcpListener,
}

impl Subnet {
    pub fn reserve() -> Result<Self> {
        let try_reserve = || {
            let prefix = [rand::random_range(1..255), rand::random()];
            let address = Ipv4Addr::new(127, prefix[0], prefix[1], STORE_HOST);
            TcpListener::bind((address, RESERVATION_PORT))
                .map(|listener| Self { prefix, _reservation: listener })
        };
        (1..MAX_RESERVATION_ATTEMPTS)
            .fold(try_reserve(), |result, _| result.or_else(|_| try_reserve()))
            .context("cannot reserve a subnet of 127.0.0.0/8")
    }

    pub fn get_store_address(&self) -> SocketAddr {
        (self.get_host_ip(STORE_HOST), STORE_PORT).into()
    }

    pub(crate) fn get_archive_address(&self) -> SocketAddr {
        (self.get_host_ip(STORE_HOST), ARCHIVE_PORT).into()
    }

    pub(crate) fn get_log_store_address(&self, number: usize) -> SocketAddr {
        (self.get_host_ip(STORE_HOST), FIRST_LOG_STORE_PORT + number as u16).into()
    }

    pub(crate) fn get_node_ip(&self, node_index: usize) -> Result<Ipv4Addr> {
        let host = u8::try_from(node_index + 1).ok().filter(|host| *host < STORE_HOST);
        Ok(self.get_host_ip(host.context("a local cluster has at most 253 nodes")?))
    }

    fn get_host_ip(&self, host: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.prefix[0], self.prefix[1], host)
    }
}

/// The inverse of `Subnet::get_node_ip`.
pub(crate) fn get_node_index(ip: Ipv4Addr) -> usize {
    usize::from(ip.octets()[3]).wrapping_sub(1)
}
