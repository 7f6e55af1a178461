# An area was refused as maps export it

**Found by** a tester of the searches.

**How it showed.** A drawing tool's `Feature`, and a polygon with the older GeoJSON's `crs`, both got 400.

**Cause.** `AreaField` took three members, though RFC 7946 allows any others.

**Fix.** A `Feature` stands for its geometry, and other members beside a `type` are dropped. A `crs` must name WGS 84, since in another the same numbers are elsewhere. A bare `bbox` is no GeoJSON, so a stray member there is still refused.

**Left.** The importer still wants each feature of a file to be a point, and real districts still pass the limit of 500 points.

**Test.** `OptionalFieldsTest.anAreaMayComeAsMapsExportIt`.
