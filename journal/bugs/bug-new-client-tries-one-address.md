# Bug: The Java client tries only a name's first address

An independent tester (a model) found it: every read timed out when nothing listened at the first of a seed's two addresses.

**Cause and fix.** `NodeConnection.connect` used the first address. It now tries them in order.

**Cost.** Each address that does not answer takes the connect timeout of 3 s.

**Test.** `AddressChangeTest.connectsToTheSecondAddressOfAHostIfTheFirstRefuses` fails without the fix. The tester's case passes.
