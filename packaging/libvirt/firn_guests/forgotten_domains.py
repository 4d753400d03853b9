"""Releases the volumes of a domain that libvirt has removed without calling the hook.

libvirt 11.3 does that if an incoming domain is destroyed while its migration finishes. It also
leaves the domain's status file.
"""

import sys
import time

import libvirt

from firn_guests.attachments import detach_volume
from firn_guests.domain_status import list_ended_domains
from firn_guests.domain_xml import Domain
from firn_guests.libvirt_client import open_connection
from firn_guests.links import Owner, list_domain_owners, update_owner
from firn_guests.migration import get_migration_token
from firn_guests.steps import run_domain_steps

RELEASE_POLL_INTERVAL_SECONDS = 0.1
RELEASE_TIMEOUT_SECONDS = 20


def list_unreleased_owners(domain: Domain) -> dict[str, Owner]:
    """Leaves out the owners of a later start or migration of that domain."""
    return {
        volume_name: owner for volume_name, owner in list_domain_owners(domain.uuid).items()
        if not owner.is_released and get_migration_token(owner) in domain.migration_tokens
    }


def wait_for_release(uuid: str) -> None:
    """For the `migrate` hook, which can follow a failed migration before the service has acted."""
    deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
    while time.monotonic() < deadline and any(
        domain.uuid == uuid and list_unreleased_owners(domain) for domain in list_ended_domains()
    ):
        time.sleep(RELEASE_POLL_INTERVAL_SECONDS)


def is_forgotten(domain: Domain) -> bool:
    """libvirt knows any other domain until its `release` hook has returned."""
    with open_connection() as connection:
        try:
            connection.lookupByUUIDString(domain.uuid)
        except libvirt.libvirtError as error:
            if error.get_error_code() != libvirt.VIR_ERR_NO_DOMAIN:
                raise
            return True
    return False


def release_forgotten_domains() -> None:
    def release_if_forgotten(domain: Domain) -> None:
        if is_forgotten(domain):
            print(f"releasing the volumes of removed domain {domain.uuid}", file=sys.stderr)
            owners = {
                name: update_owner(name, owner, is_released=True, has_ended_unsaved=True)
                for name, owner in list_unreleased_owners(domain).items()
            }
            for volume_name, owner in owners.items():
                detach_volume(volume_name, owner)

    domains = list(filter(list_unreleased_owners, list_ended_domains()))
    run_domain_steps(release_if_forgotten, domains)
