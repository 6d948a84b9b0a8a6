//! An answer that keeps coming is waited for, and one that stops is not.

use std::time::Duration;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};
use transport::{CallError, Client, Method, Replicas, Response};

static PIECE: [u8; 32 << 10] = [7; _];
const PIECES: usize = 50;

/// The server sends the first `sent` pieces of its answer, ten a second.
async fn fetch(client: Client, sent: usize) -> Result<Response, CallError> {
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let replicas = Replicas::new(client, vec![listener.local_addr().unwrap().to_string()]);
    tokio::spawn(async move {
        let mut stream = listener.accept().await?.0;
        _ = stream.read(&mut [0; 1024]).await?;
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", PIECES * PIECE.len());
        stream.write_all(head.as_bytes()).await?;
        for _ in 0..sent {
            stream.write_all(&PIECE).await?;
            sleep(Duration::from_millis(100)).await;
        }
        stream.read_u8().await
    });
    replicas.call(Method::GET, "/", "".into(), Duration::from_secs(2)).await
}

#[tokio::test]
async fn an_answer_may_outlast_the_timeout_only_while_it_keeps_coming() {
    let patient = || Client::plain().allowing_for_narrow_lines();
    let (whole, stalled, hasty) =
        tokio::join!(fetch(patient(), PIECES), fetch(patient(), 5), fetch(Client::plain(), PIECES));
    assert_eq!(whole.unwrap().body.len(), PIECES * PIECE.len());
    assert!(matches!([stalled, hasty], [Err(CallError::TimedOut { .. }), Err(CallError::TimedOut { .. })]));
}
