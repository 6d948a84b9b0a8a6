//! What a page of another origin may read.

use bytes::Bytes;
use http::{Request, header::*};
use http_body_util::Full;

use crate::Server;

#[tokio::test]
async fn pages_may_make_a_phones_requests_and_no_engineers() {
    let (mut sender, _connection) = Server::start().await.multiplexed().await;
    for (path, is_open) in [
        ("/v1/upload", true),
        ("/v1/tokens/1", true),
        ("/log/checkpoint", true),
        ("/api/jobs", false),
        ("/", false),
    ] {
        for (method, is_from_page) in [("OPTIONS", true), ("POST", true), ("GET", true), ("GET", false)] {
            let mut request = Request::builder().method(method).uri(format!("https://localhost{path}"));
            if is_from_page {
                request = request
                    .header(ORIGIN, "https://app.example")
                    .header(ACCESS_CONTROL_REQUEST_METHOD, "POST");
            }
            let answer = sender.send_request(request.body(Full::<Bytes>::default()).unwrap()).await.unwrap();
            let header = |name| answer.headers().get(name).map(|it: &HeaderValue| it.to_str().unwrap());
            assert_eq!(
                header(ACCESS_CONTROL_ALLOW_ORIGIN),
                (is_open && is_from_page).then_some("*"),
                "{method} {path}"
            );
            assert_eq!(
                header(ACCESS_CONTROL_ALLOW_HEADERS).is_some(),
                is_open && method == "OPTIONS",
                "{method} {path}"
            );
            assert_eq!(header(ACCESS_CONTROL_ALLOW_CREDENTIALS), None);
        }
    }
}
