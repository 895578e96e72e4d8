# `blank-address-names-a-host`

Mended. With an empty `--cluster=`, or a comma at the end of the list, a command looked up the host `v1`, and would have sent it the admin secret.

A tester, a model, saw it by accident. `http://` and `/v1/status` made a URL whose host was `v1`. `AdminClient::connect` now skips blank addresses, and fails if none is left.

The test is `a_blank_address_names_no_server`, in `crates/server/src/admin_client.rs`. The fix costs nothing.
