#include "support/guest_config.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "support/output.h"

namespace firn {
namespace {

constexpr int kReconnectDelaySeconds = 60;
// This version added the chardev option `reconnect-ms`, and 10.2 removed `reconnect`.
constexpr QemuVersion kReconnectMsVersion{9, 2};
// Equals LINK_DIRECTORY in packaging/libvirt/firn_libvirt.py.
constexpr std::string_view kHookLinkDirectory = "/run/firn-libvirt";

std::string escape_qemu_option(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{",", ",,"}});
}

std::string escape_xml_attribute(std::string_view text) {
  return absl::StrReplaceAll(
      std::string(text),
      {{"&", "&amp;"}, {"<", "&lt;"}, {"'", "&apos;"}, {"\t", "&#9;"}, {"\n", "&#10;"}});
}

}  // namespace

GuestDisk get_hook_disk(const std::string& volume_name, FrontendProtocol protocol) {
  return {volume_name, fmt::format("{}/{}.sock", kHookLinkDirectory, volume_name), false, protocol};
}

FrontendProtocol find_protocol(std::string_view name) {
  return name == get_protocol_name(FrontendProtocol::VhostUserBlk) ? FrontendProtocol::VhostUserBlk
                                                                   : FrontendProtocol::Nbd;
}

std::string format_disk_uri(const GuestDisk& disk) {
  return disk.protocol == FrontendProtocol::Nbd ? format_nbd_uri(disk.export_name, disk.socket_path)
                                                : format_vhost_user_uri(disk.socket_path);
}

std::vector<std::string> format_qemu_arguments(const GuestDisk& disk, std::string_view node_name,
                                               QemuVersion qemu_version) {
  if (disk.protocol == FrontendProtocol::VhostUserBlk) {
    return {"-chardev",
            fmt::format("socket,id={},path={},{}", node_name, escape_qemu_option(disk.socket_path),
                        qemu_version < kReconnectMsVersion ? "reconnect=1" : "reconnect-ms=1000"),
            "-device", fmt::format("vhost-user-blk-pci,chardev={}", node_name)};
  }
  return {"-blockdev",
          fmt::format("driver=nbd,node-name={},server.type=unix,server.path={},export={},"
                      "reconnect-delay={},{}",
                      node_name, escape_qemu_option(disk.socket_path),
                      escape_qemu_option(disk.export_name), kReconnectDelaySeconds,
                      disk.read_only ? "read-only=on" : "discard=unmap"),
          "-device", fmt::format("virtio-blk-pci,drive={},werror=stop,rerror=stop", node_name)};
}

std::string format_libvirt_disk(const GuestDisk& disk, std::string_view target) {
  if (disk.protocol == FrontendProtocol::VhostUserBlk) {
    // libvirt rejects <readonly/> for this type. The guest learns it from the back end.
    return fmt::format(
        "<disk type='vhostuser' device='disk' snapshot='no'>\n"
        "  <driver name='qemu' type='raw'/>\n"
        "  <source type='unix' path='{}'>\n"
        "    <reconnect enabled='yes' timeout='1'/>\n"
        "  </source>\n"
        "  <target dev='{}' bus='virtio'/>\n"
        "{}</disk>\n",
        escape_xml_attribute(disk.socket_path), escape_xml_attribute(target),
        disk.read_only || disk.volume_name.empty()
            ? ""
            : fmt::format("  <alias name='ua-firn-{}'/>\n",
                          escape_xml_attribute(disk.volume_name)));
  }
  return fmt::format(
      "<disk type='network' device='disk'>\n"
      "  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop' "
      "rerror_policy='stop'/>\n"
      "  <source protocol='nbd' name='{}'>\n"
      "    <host transport='unix' socket='{}'/>\n"
      "    <reconnect delay='{}'/>\n"
      "  </source>\n"
      "  <target dev='{}' bus='virtio'/>\n"
      "{}</disk>\n",
      escape_xml_attribute(disk.export_name), escape_xml_attribute(disk.socket_path),
      kReconnectDelaySeconds, escape_xml_attribute(target),
      disk.read_only ? "  <readonly/>\n" : "");
}

std::string format_shell_words(const std::vector<std::string>& words) {
  return absl::StrJoin(words, " ", [](std::string* output, const std::string& word) {
    output->append(quote_shell_word(word));
  });
}

}  // namespace firn
