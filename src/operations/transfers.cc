#include "operations/transfers.h"

#include "client/record_confirmation.h"
#include "support/interruption.h"

namespace firn {

TransferEnvironment make_transfer_environment(ClusterClient& client, const std::string& agent_name,
                                              ProgressBar& progress_bar) {
  catch_interruptions();
  return {*client.runtime, *client.metadata, *client.rpc, agent_name,
          [&progress_bar](const TransferProgress& progress) {
            progress_bar.update(progress.offset, progress.data_bytes);
            return check_not_interrupted();
          }};
}

Task<Result<std::optional<VolumeRecord>>> find_confirmed_volume(ClusterClient& client,
                                                                std::string name) {
  const auto existing = co_await find_record<VolumeRecord>(*client.metadata, name);
  if (!existing || !*existing) {
    co_return existing;
  }
  const auto attempt = [&] {
    return get_confirmed_volume(*client.runtime, *client.metadata, *client.rpc, name);
  };
  const Result<VolumeRecord> confirmed =
      co_await retry_for(*client.runtime, client.config.volume.recovery_timeout, attempt);
  FIRN_CO_RETURN_IF_ERROR(confirmed);
  co_return std::optional(*confirmed);
}

}  // namespace firn
