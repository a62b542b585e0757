#!/usr/bin/env bash
# Shows that the harness can fail. Builds a copy of Pawl whose replicas serve straight from their
# disks after a restart, and succeeds only if `pawl chaos` convicts that copy.
#
# The fault exists only in the temporary copy: the real source has no such switch.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

(cd "$root" && git ls-files -z | xargs -0 tar cf -) | tar xmf - -C "$work"
cd "$work"

replica=crates/core/src/replica/mod.rs
honest='State::Recovering(Recovering::new(Rebuild::new(table.take(), 0)))'
trusting="match table.highest_epoch() { 0 => $honest, epoch => State::Serving(Serving::new(epoch, table.take())) }"
source=$(<"$replica")
if [[ $source != *"$honest"* ]]; then
    echo "The end of loading has changed in $replica. Bring this script up to date." >&2
    exit 2
fi
echo "${source/"$honest"/$trusting}" >"$replica"

# A target folder of its own, so that this program can never be taken for the real one.
CARGO_TARGET_DIR="$work/target" cargo build --locked --quiet --bin pawl

convict() {
    local scenario=$1 promise
    shift
    if target/debug/pawl chaos "$scenario" --work-dir "$work"; then
        echo "MISSED: $scenario passed a build that trusts its disk" >&2
        exit 1
    fi
    for promise; do
        if ! grep -Eq "\"promise\":\"$promise\",\"text\":\"[^\"]*\",\"verdict\":\"broken\"" \
            chaos-reports/"$scenario"-small-*.json; then
            echo "MISSED: $scenario did not find $promise broken" >&2
            exit 1
        fi
    done
}

convict stale-majority linearizable writes-last silent-until-recovered
convict total-rollback linearizable writes-last refuses-past-the-bound
echo "The harness caught the build that trusts its disk."
