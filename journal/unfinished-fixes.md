# Fixes that are written and not yet applied, and new bugs

Independent testing showed each of these on release 0.4.1. None has a script here yet.

| Bug | Cause |
|---|---|
