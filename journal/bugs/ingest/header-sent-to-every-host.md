# `ingest --header` sent one feed's API key to every URL's host

**Found by** an independent model-run review of security.

**Symptom.** With the URLs of two operators, each received the other's key.

**Cause.** All sources shared one set of headers. Only redirects were checked.

**Fix.** With several origins, a header needs its origin as a prefix, or the command refuses to start. Five standard headers that hold no credential, such as `User-Agent`, still go to all.

**Cost.** A command that sends one key to several origins must repeat the flag for each.

**Test.** `TestHeaderGoesToOneOrigin`.
