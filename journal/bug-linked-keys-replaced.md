# A rotation replaced linked keys with a plain file

Found by independent testing. The link's target kept only the old keys.

**Cause.** Files were replaced by a rename over the link.

**Fix.** Every such write now follows a link to a file.

**Test:** `a_rotation_writes_linked_keys_where_the_link_leads`.
