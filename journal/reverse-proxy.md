# Faults as a reverse proxy

## Readings of a path

Access rules checked the normalized path and one lenient reading, which decoded `%2F` and `%5C` together. `/public/x%5Cy%2F..%2F..%2Faccounts/bob` is public under both, and private on a server that decodes only `%2F`. Refusing every such escape would break `/prices/BTC%2FUSD`, and a longer list of readings would miss the next order of steps. The rules now apply to the closure of the path under single steps.

## A purge after a POST

An edge has no disk, so a purge that it still retried was lost when it restarted. Writing an intent before forwarding would add a round trip to the origin to every POST, and cannot know the response's tags; it was not built. The edge checks its lease before forwarding, and withholds the success until the purge is durable. A cut between the two gives a 504, as for a write with an unknown outcome.

## Waiting for another user's render

Reads cannot know that a URL is private until a response says so. Releasing all waiters at a timeout would send a stampede to a slow public page. Instead the waiters form a new flight, which costs one more render per timeout, and only while no shareable response is known.

## Streaming a storable page

Its head may leave only after the read rule has passed. A second read validates the dependencies in the head while the first still waits for the body, so the page protocol needed no new state.

## Progress

A stream timed out unless a 64 KiB slice left within 10 s. With 60 streams on 1.6 Mbit/s, a slice takes 20 s. Smaller slices would only move that limit. Progress now comes from `TCP_INFO`, and an HTTP/2 stream shares its connection's while its own window is open.
