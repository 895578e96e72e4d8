//! Taking TCP connections. Each costs a file descriptor, even if it never asks for anything.

use std::future::{Ready, ready};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum_server::accept::Accept;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::quota::{Permit, Quota};

/// Closes a connection at once if its machine has too many.
#[derive(Clone)]
pub(crate) struct Acceptor(pub Quota);

pub(crate) struct Stream {
    socket: TcpStream,
    _permit: Permit,
}

impl Acceptor {
    fn admit(&self, socket: TcpStream) -> io::Result<Stream> {
        let permit = self.0.take(socket.peer_addr()?.ip()).ok_or(io::ErrorKind::QuotaExceeded)?;
        socket.set_nodelay(true)?;
        Ok(Stream { socket, _permit: permit })
    }
}

impl<S> Accept<TcpStream, S> for Acceptor {
    type Stream = Stream;
    type Service = S;
    type Future = Ready<io::Result<(Stream, S)>>;

    fn accept(&self, socket: TcpStream, service: S) -> Self::Future {
        ready(self.admit(socket).map(|stream| (stream, service)))
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
