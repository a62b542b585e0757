# A root's name turned off the check of expiry

Found by independent testing. The library accepted expired certificates under a root named "Example Pawl cluster root".

**Cause.** It took any root whose name contained Pawl's words for Pawl's own.

**Fix.** The whole name must have Pawl's form, and `--authority` refuses such a name.

**Test:** `dates_bind_the_library_only_under_a_companys_authority`.
