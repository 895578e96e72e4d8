# `ignored-keys`

Mended. A route that takes no query, or no body, ignored one and answered with success. So `?expires=` on a command did nothing.

A tester, a model, found it with real processes. Only a handler's extractors refused keys, and a handler without one never looked.

One layer (`server/src/http/declared.rs`) now refuses a query or a body that the route's OpenAPI description lacks. It covers the operator's routes too. An empty object passes for no body. Health checks and metrics still ignore a query, since probes add their own.

The test is `a_query_or_a_body_that_would_be_ignored_or_misread_is_refused`, in `testing/end-to-end/server/requests.rs`.
