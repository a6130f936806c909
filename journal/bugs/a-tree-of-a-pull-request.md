# A tree of a pull request

Found by: a tester of the clients, by reading.

**How it showed.** `/api/models/ORG/NAME/tree/refs/pr/1` got 404.

**The cause.** Only a file's address could have the revision's slashes bare. In a tree's, the revision was read as `refs`.

**The fix.** Both are read alike.

**The test.** `TestATreesRevisionMayHaveBareSlashes`.
