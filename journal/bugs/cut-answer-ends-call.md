# `cut-answer-ends-call`

Mended. If a server died in the middle of an answer, `AdminClient` failed the call, and tried no other server.

A tester, a model, found it by reading. The client chose its server by the status alone, and read the body afterwards. It now reads that first.

The test is `the_client_asks_another_server_if_an_answer_is_cut_short`, in `testing/end-to-end/server/requests.rs`.
