// Compares a volume with the digest of its source, and so completes an unverified import.
#pragma once

#include "transfer/transfer.h"

namespace firn {

// Reads the detached `volume`. Fails with ErrorCode::Corrupt unless its first `source_bytes` have
// the SHA-256 digest `expected_digest`, in lowercase hexadecimal, and the rest is zero.
Task<Result<void>> verify_volume(TransferEnvironment environment, VolumeRecord volume,
                                 uint64_t source_bytes, std::string expected_digest);

// Completes the unverified import of `volume` as it is, unless another command has continued it.
Task<Result<void>> accept_import(MetadataStore& metadata, VolumeRecord volume);

}  // namespace firn
