#include "agent/client_tracker.h"

#include <algorithm>

namespace firn {

ClientTracker::ClientTracker(Runtime& runtime, const GuestTable& table, GuestSlot slot,
                             LeaveHandler handle_leave)
    : runtime_(runtime), table_(table), slot_(slot), handle_leave_(std::move(handle_leave)) {
  for (const SlotMember& member : slot_.list_members()) {
    if (!member.has_left()) {
      clients_[member.process_id] = {member};
    }
    // The previous agent process may have died before it announced the member.
    table_.announce_change(member.process_id);
  }
}

Result<void> ClientTracker::add_client(const std::string& process_id) {
  if (clients_.contains(process_id)) {
    return {};
  }
  const std::vector<SlotMember> members = slot_.list_members();
  const auto previous = std::ranges::find(members, process_id, &SlotMember::process_id);
  const Result<SlotMember> member = table_.join_process(slot_, process_id);
  FIRN_RETURN_IF_ERROR(member);
  clients_[process_id] = {.member = previous == members.end() ? *member : *previous,
                          .has_connected = false};
  return {};
}

void ClientTracker::remove_unconnected_client(const std::string& process_id) {
  if (const auto entry = clients_.find(process_id);
      entry != clients_.end() && !entry->second.has_connected) {
    remove_client(process_id);
  }
}

Result<void> ClientTracker::check_free_connection(const std::string& process_id,
                                                  uint32_t max_connections) {
  const uint32_t absent_count = count_absent_clients(process_id);
  uint32_t used_count = absent_count;
  for (const auto& [id, client] : clients_) {
    used_count += client.connection_count;
  }
  if (absent_count > 0 && used_count >= max_connections) {
    return make_error(ErrorCode::Conflict,
                      "the export is in use (max_connections={}) by a running process that has not "
                      "reconnected yet; end that process, or detach the volume with --force",
                      max_connections);
  }
  return {};
}

void ClientTracker::add_connection(const std::string& process_id) {
  Client& client = clients_.at(process_id);
  ++client.connection_count;
  client.may_reconnect = false;
  client.has_connected = true;
}

void ClientTracker::remove_connection(const std::string& process_id) {
  if (Client& client = clients_.at(process_id);
      --client.connection_count == 0 && !client.may_reconnect) {
    remove_client(process_id);
  }
}

void ClientTracker::expect_reconnection(const std::string& process_id) {
  clients_.at(process_id).may_reconnect = true;
}

void ClientTracker::remove_all_connections() {
  for (auto& [process_id, client] : clients_) {
    client.connection_count = 0;
    client.may_reconnect = true;
  }
}

bool ClientTracker::is_absent(const std::string& process_id) const {
  const auto entry = clients_.find(process_id);
  return entry != clients_.end() && entry->second.connection_count == 0;
}

uint32_t ClientTracker::count_absent_clients(const std::string& process_id) {
  uint32_t absent_count = 0;
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto& [id, client] = *next++;
    if (client.connection_count == 0 && client.has_connected && id != process_id) {
      if (runtime_.has_process_ended(id)) {
        remove_client(id);
      } else {
        ++absent_count;
      }
    }
  }
  return absent_count;
}

void ClientTracker::remove_client(const std::string& process_id) {
  const Client client = clients_.extract(process_id).mapped();
  handle_leave_(client.member, client.has_connected);
}

}  // namespace firn
