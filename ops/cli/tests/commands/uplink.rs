//! An engineer on a slow line.

use std::time::Duration;

use deployment::Options;
use front::api::{Client, Role};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use crate::{admission::Stage, running::to_front};

/// The file takes 70 seconds of a line of 60 kB a second.
#[tokio::test(flavor = "multi_thread")]
async fn a_model_is_published_over_a_line_on_which_it_takes_over_a_minute() {
    let stage = Stage::start(Options::default()).await;
    let (deployment, (_, front)) = (stage.site.deployment(), to_front(&stage.site));
    let line = TcpListener::bind(format!("{}:0", stage.site.loopback.address())).await.unwrap();
    let fronts = vec![line.local_addr().unwrap().to_string()];
    tokio::spawn(async move {
        while let Ok((near, _)) = line.accept().await {
            let (mut up, mut down) = near.into_split();
            let (mut answers, mut requests) = TcpStream::connect(&front).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut down).await });
            tokio::spawn(async move {
                let mut piece = vec![0; 60_000];
                while let Ok(length @ 1..) = up.read(&mut piece).await {
                    _ = requests.write_all(&piece[..length]).await;
                    sleep(Duration::from_secs_f64(length as f64 / 60_000.0)).await;
                }
            });
        }
    });
    let token = deployment.token(Role::Publisher).unwrap();
    let publisher = Client::new(fronts, deployment.tls().unwrap(), token);
    publisher.publish_model(7, [("weights.bin".to_owned(), vec![1; 4_200_000])]).await.unwrap();
}
