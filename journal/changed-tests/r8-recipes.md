# Cases of the manual's recipes

- `resending-a-reject-brings-back-a-key-that-a-tombstone-removed` sends a tombstone with a plain key, which now needs `topic set --keys text`. Only its set-up has changed.
