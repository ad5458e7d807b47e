# The first seconds of an overload

## Problem

At twice the capacity, goodput was near zero for up to 4 s, and above the capacity afterwards. At ten times it stayed near zero.
Profiles showed that connections and refusals took two thirds of the processor time, so each hop between peers took 100 to 200 ms.

## Design

- **A peer answers an overload survey as soon as it is overloaded itself,** within 1 s. Clients get the report before they have spent their retries.
- **Under the read limit, an admitted read earns one new connection.** The kernel drops the other SYNs, which costs the node nothing.
