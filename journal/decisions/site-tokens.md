# Site tokens

## Problem

A bearer token that reaches a store's machine can be reused by whoever controls that machine. `retained`, `expire`, `erase`, `ingest` and `replay` sent the token that they were given to every site,
so an administrator's command handed 1,200 machines the whole chain. Existing tokens and commands must keep working.

## Options

Only the last two were built.

| Option | Drawback |
|---|---|
| Refuse administrator tokens at sites | The token has arrived by then. Refusing in the client breaks every existing script, and a command for 600 sites needs 600 tokens. |
| A token with a private key, which signs each request | Every token must be replaced, 0.5.0 refuses the new ones, and `curl` cannot sign |
| Prove knowledge of the token's ECDSA signature, whose `s` is a private key for the base point `R` | Works offline with existing tokens, but neither the JDK nor `cryptography` signs with another base point. It would be our own cryptography, twice. |
| The command line signs with the authority's key | Only in the deployment directory, and not from Java or Python |
| Relay the request through a coordinator | Sites are behind NAT, and baskets must not pass a coordinator |
| **A role `site-administrator`** | Alone, it leaves the printed commands as they were. It serves `curl`, and outages of all coordinators. |
| **Clients exchange their token at a coordinator** | An administrator's write needs one running coordinator |

## Design

- The coordinator signs with the key of its certificate, and appends that certificate, so a site needs no new state. A site accepts such a signature only for one site and the roles `ingestion` and `site-administrator`.
- The site token keeps the serial number and the expiry, so revoking the original ends it. It has no shorter life: `retained` is needed exactly when a site's clock is wrong, and its holder controls that site anyway.
- A token of one site is not exchanged. One that was forged with a stolen coordinator key could otherwise be renewed past that key's revocation.
- The role has a new name, not `administrator` with a list of sites, which 0.5.0 would read as the whole chain's.
- Only a coordinator decides that the original is sent (404 from 0.5.0, or 412 from a confirmed leader before the finalization). A site's 401 would let that site ask for it.
- A loader's token of several sites falls back to itself while no coordinator replies, because sites promise to take writes then. It tries again after a minute.

## Cost

One request to a coordinator for each site and client, and two signature checks at the site for each new token. Tokens of one site, which tills use, are unaffected. It was not timed.
