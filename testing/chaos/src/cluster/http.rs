//! A node's HTTP port.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use super::Cluster;

const TIMEOUT: Duration = Duration::from_secs(2);

impl Cluster {
    /// The body of the node's answer.
    pub fn http_get(&self, node: usize, path: &str) -> io::Result<String> {
        let mut stream = TcpStream::connect_timeout(&self.http_address(node), TIMEOUT)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?.1.to_owned())
    }

    /// The sum of the node's series that have this name, whatever their labels.
    pub fn metric(&self, node: usize, name: &str) -> io::Result<u64> {
        let page = self.http_get(node, "/metrics")?;
        let rests = page.lines().filter_map(|line| line.strip_prefix(name));
        let series = rests.filter(|rest| rest.starts_with([' ', '{']));
        Ok(series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<u64>().ok()).sum())
    }
}
