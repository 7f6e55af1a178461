# The names in earlier posts' data made valid posts fail

**Found by** a model reviewing the code against its libraries. After a few hundred posts whose `data` had long names made of the same
pieces in other orders, most posts got 400 "Spill-over slots in symbol table", and some got 500.

**Cause.** Jackson kept every name in a table that all requests shared, and its hash ignores the order of a long name's pieces.

**Fix.** The table is off. Jackson then parses only characters, so `ObjectReader` decodes the body first, which is also its check for
UTF-8, and encodes `data` again to copy it.

**Wrong guess.** That this would also let a name hold half a surrogate pair. Jackson refuses that in both of its parsers, and the Java
client could not read such a post back, so it stays a 400 and the API's page says so.

**Test.** `WriteParserTest.theNamesInEarlierPostsDataDoNotMatter`.

**Cost.** A copy of each write as characters, and a string for each name. Not measured.
