# Three small faults of tokens

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| `an-issuers-key-is-dropped-in-silence-for-its-certificate`, from the reading of outside documents | No JWT worked, and nothing said why. | The library also parses a key's certificates, and Go refuses a negative serial number. | The `x5` fields are left out, and a signing key that can't be used is logged. A JWT over 12 KiB is told so. |
| `a-jwt-that-expires-under-a-group-request-ends-the-consumer`, likewise | A consumer got `GROUP_AUTHORIZATION_FAILED`, which clients take as final. | The coordinator did not tell an expired JWT from a wrong one. | It answers `COORDINATOR_NOT_AVAILABLE`. |
| `a-tokens-where-keeps-its-quotes`, from the new user's month | A token made with `--where "depot='York Central'"` read no row. | Only `read` and `delete` took the quotes off. | One function does it for all three. |

None costs anything on a request's path.
