#include "storage/disk_claim.h"

#include <algorithm>

#include "base/text.h"
#include "storage/block_io.h"
#include "storage/journal_reader.h"

namespace firn::storage {
namespace {

// A server records each append in its journal within 1 s.
constexpr Duration kWriteDetectionPeriod = 3s;
// An idle server writes zeros to kDeviceCheckOffset every 5 s.
constexpr Duration kIdleDetectionPeriod = 7s;

enum class ClaimAction : uint8_t {
  None,       // This host has the claim.
  Contend,    // No host has it.
  Overwrite,  // This host has it, but the block is damaged or outdated.
};

// Holds no claim if the block was never written, and an error if it is unreadable or damaged.
using StoredClaim = Result<std::optional<DiskClaim>>;

DiskClaim make_claim(const DiskHost& host) {
  return {host.server_name, host.host_id};
}

Task<StoredClaim> read_claim(DiskFile& file, uint64_t offset) {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  FIRN_CO_RETURN_IF_ERROR(co_await file.read(offset, block));
  if (as_string_view(block.get_span()).find_first_not_of('\0') == std::string_view::npos) {
    co_return std::nullopt;
  }
  const Result<DiskClaim> claim = decode_envelope<DiskClaim>(block.get_span());
  FIRN_CO_RETURN_IF_ERROR(claim);
  co_return *claim;
}

Task<Result<void>> write_claim(DiskFile& file, uint64_t offset, const DiskClaim& claim) {
  return file.write_durably(offset, pad_to_blocks(encode_envelope(claim).get_span()));
}

std::unexpected<Error> make_unreleased_error(std::string_view server_name, std::string_view path) {
  return make_error(ErrorCode::Unavailable,
                    "it does not name this host, and server {} has not closed it; stop that server "
                    "cleanly, or run `firn disk release {}` here once its host is off or "
                    "disconnected from the device, or if this is a copy",
                    quote_text(server_name), path);
}

Task<Result<ClaimAction>> select_action(DiskFile& file, const Superblock& superblock,
                                        const DiskHost& own_host, const std::string& path) {
  const StoredClaim stored = co_await read_claim(file, kClaimOffset);
  if (has_error_code(stored, ErrorCode::UnsupportedVersion)) {
    co_return forward_error(stored);
  }
  const std::optional<DiskClaim> claim = stored.value_or(std::nullopt);
  if (!superblock.format_complete && !claim) {
    FIRN_CO_RETURN_IF_ERROR(stored);
    co_return ClaimAction::Contend;
  }
  // A release up to commit 77667fd erases the host, and leaves the claim as it was.
  if (!claim || (superblock.format_complete && !superblock.host)) {
    if (superblock.host && superblock.host != own_host) {
      co_return make_unreleased_error(superblock.host->server_name, path);
    }
    // An empty block stays so, because a sparse file may have no space for it.
    co_return stored && !claim ? ClaimAction::None : ClaimAction::Overwrite;
  }
  if (claim->is_released) {
    co_return ClaimAction::Contend;
  }
  if (claim != make_claim(own_host)) {
    co_return make_unreleased_error(claim->server_name, path);
  }
  // The claim may be the late write of a race that this host has lost.
  const StoredClaim contender = co_await read_claim(file, kContenderOffset);
  if (contender && *contender && *contender != claim) {
    co_return make_unreleased_error((*contender)->server_name, path);
  }
  co_return ClaimAction::None;
}

// At most one of several concurrent hosts succeeds: one that finds the claim free after it has
// become the contender, and is still the contender after it has written the claim.
Task<Result<void>> contend_for_claim(DiskFile& file, DiskClaim own_claim, const std::string& path) {
  FIRN_CO_RETURN_IF_ERROR(co_await write_claim(file, kContenderOffset, own_claim));
  const StoredClaim claim = co_await read_claim(file, kClaimOffset);
  if (!claim) {
    co_return make_error(ErrorCode::Unavailable, "{}", claim.error().message);
  }
  if (*claim && !(*claim)->is_released) {
    co_return make_unreleased_error((*claim)->server_name, path);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await write_claim(file, kClaimOffset, own_claim));
  const StoredClaim contender = co_await read_claim(file, kContenderOffset);
  if (!contender) {
    co_return make_error(ErrorCode::Unavailable, "{}", contender.error().message);
  }
  if (*contender != own_claim) {
    co_return make_unreleased_error(contender->value_or(DiskClaim()).server_name, path);
  }
  co_return Result<void>();
}

Task<Result<void>> overwrite_claim(DiskFile& file, DiskClaim contender, bool is_released) {
  FIRN_CO_RETURN_IF_ERROR(co_await write_claim(file, kContenderOffset, contender));
  contender.is_released = is_released;
  co_return co_await write_claim(file, kClaimOffset, contender);
}

// The state of a device that changes when a host opens it, grows it or stores data on it.
struct DeviceState {
  std::optional<Superblock> superblock;
  std::optional<DiskClaim> claim;
  std::string journal_tail;  // The last batch, or the error of a damaged journal.
  bool operator==(const DeviceState&) const = default;
};

Task<Result<DeviceState>> read_device_state(DiskFile& file, uint64_t cluster_id) {
  const auto superblock = co_await inspect_disk(file, cluster_id);
  if (has_error_code(superblock, ErrorCode::AlreadyExists)) {
    co_return make_error(ErrorCode::InvalidArgument, "the device holds other data; check the path");
  }
  FIRN_CO_RETURN_IF_ERROR(superblock);
  const StoredClaim claim = co_await read_claim(file, kClaimOffset);
  if (has_error_code(claim, ErrorCode::UnsupportedVersion)) {
    co_return forward_error(claim);
  }
  DeviceState state{*superblock, claim.value_or(std::nullopt)};
  if (state.superblock) {
    const auto journal = co_await read_journal(file, *state.superblock);
    if (journal) {
      state.journal_tail = as_string_view(encode_envelope(journal->last_batch).get_span());
    } else {
      state.journal_tail = journal.error().message;
    }
  }
  co_return state;
}

// Returns whether a server overwrites a marker at kDeviceCheckOffset, which holds no data.
Task<Result<bool>> detect_idle_server(Clock& clock, DiskFile& file) {
  const Buffer marker = pad_to_blocks(as_byte_span(std::string_view("firn disk release")));
  FIRN_CO_RETURN_IF_ERROR(co_await file.write_durably(kDeviceCheckOffset, marker));
  co_await clock.sleep_for(kIdleDetectionPeriod);
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  FIRN_CO_RETURN_IF_ERROR(co_await file.read(kDeviceCheckOffset, block));
  co_return !std::ranges::equal(block.get_span(), marker.get_span());
}

// Returns the state of the device. Fails with ErrorCode::Conflict if a server uses it.
Task<Result<DeviceState>> monitor_device(Clock& clock, DiskFile& file, uint64_t cluster_id) {
  const Result<DeviceState> initial_state = co_await read_device_state(file, cluster_id);
  FIRN_CO_RETURN_IF_ERROR(initial_state);
  if (!initial_state->superblock && !initial_state->claim) {
    co_return make_error(ErrorCode::InvalidArgument, "the device is empty; check the path");
  }
  co_await clock.sleep_for(kWriteDetectionPeriod);
  Result<DeviceState> state = co_await read_device_state(file, cluster_id);
  FIRN_CO_RETURN_IF_ERROR(state);
  Result<bool> has_idle_server = false;
  // A marker would make a device with an incomplete format hold other data.
  if (*state == *initial_state && state->superblock && state->superblock->format_complete) {
    has_idle_server = co_await detect_idle_server(clock, file);
    FIRN_CO_RETURN_IF_ERROR(has_idle_server);
    state = co_await read_device_state(file, cluster_id);
    FIRN_CO_RETURN_IF_ERROR(state);
  }
  if (*has_idle_server || *state != *initial_state) {
    co_return make_error(ErrorCode::Conflict,
                         "the device is in use: a server has written to it during this command; "
                         "stop that server, or disconnect its host from the device");
  }
  co_return state;
}

}  // namespace

Task<Result<void>> check_claimable(DiskFile& file, Superblock superblock, DiskHost own_host,
                                   std::string path) {
  FIRN_CO_RETURN_IF_ERROR(co_await select_action(file, superblock, own_host, path));
  co_return Result<void>();
}

Task<Result<void>> claim_disk(DiskFile& file, Superblock superblock, DiskHost own_host,
                              std::string path) {
  const Result<ClaimAction> action = co_await select_action(file, superblock, own_host, path);
  FIRN_CO_RETURN_IF_ERROR(action);
  if (*action != ClaimAction::None && superblock.format_complete) {
    // A disk of a later release must stay unchanged.
    const auto journal = co_await read_journal(file, superblock);
    if (has_error_code(journal, ErrorCode::UnsupportedVersion)) {
      co_return forward_error(journal);
    }
  }
  if (*action == ClaimAction::Contend) {
    co_return co_await contend_for_claim(file, make_claim(own_host), path);
  }
  if (*action == ClaimAction::Overwrite) {
    co_return co_await overwrite_claim(file, make_claim(own_host), /*is_released=*/false);
  }
  co_return Result<void>();
}

// The contender is written too, so that a sparse file has both blocks for the next claim.
Task<Result<void>> release_claim(DiskFile& file, DiskHost host) {
  return overwrite_claim(file, make_claim(host), /*is_released=*/true);
}

Task<Result<void>> release_disk_by_force(Runtime& runtime, std::string path, uint64_t cluster_id) {
  const auto file = co_await runtime.open_disk_async(path, 0);
  FIRN_CO_RETURN_IF_ERROR(file);
  Result<DeviceState> state = co_await monitor_device(runtime, **file, cluster_id);
  FIRN_CO_RETURN_IF_ERROR(state);
  const DiskHost no_host;
  if (state->superblock && !state->superblock->host) {
    state->superblock->host = no_host;  // A claim counts only beside a host.
    FIRN_CO_RETURN_IF_ERROR(co_await store_superblock(**file, *state->superblock));
  }
  co_return co_await release_claim(**file, no_host);
}

}  // namespace firn::storage
