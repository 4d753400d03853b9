#include "support/image_format.h"

#include <algorithm>
#include <array>
#include <span>

#include "support/output.h"

namespace firn {
namespace {

using std::string_view_literals::operator""sv;

struct Signature {
  std::string_view description;
  std::string_view command;  // A format string. Its argument is the path of the input.
  std::string_view magic;
  size_t offset = 0;
};

constexpr std::string_view kConvertVmdk = "qemu-img convert -f vmdk -O raw {} image.raw";
constexpr std::string_view kConvertVhd = "qemu-img convert -f vpc -O raw {} image.raw";
constexpr std::string_view kConvertParallels = "qemu-img convert -f parallels -O raw {} image.raw";
constexpr std::string_view kDecompressZstd = "zstd -dc {} > image";

// A LUKS header is absent on purpose: an encrypted disk is imported as it is.
constexpr auto kFirstSectorSignatures = std::to_array<Signature>({
    {"a backup stream", "firn volume import {} NAME --apply", "FBAK"},
    {"an rbd diff", "firn volume import {} NAME --apply", "rbd diff v1\n"},
    {"an rbd export of format 2",
     "rbd export-diff IMAGE@SNAPSHOT - | firn volume import - NAME --apply", "rbd image v2\n"},
    {"a qcow2 image", "qemu-img convert -f qcow2 -O raw {} image.raw", "QFI\xfb"},
    {"a QED image", "qemu-img convert -f qed -O raw {} image.raw", "QED\0"sv},
    {"a VMDK image", kConvertVmdk, "KDMV"},
    {"a VMDK image", kConvertVmdk, "COWD"},
    {"a VMDK descriptor", kConvertVmdk, "# Disk DescriptorFile"},
    {"a VDI image", "qemu-img convert -f vdi -O raw {} image.raw", "\x7f\x10\xda\xbe", 64},
    {"a VHD image", kConvertVhd, "conectix"},
    {"a VHDX image", "qemu-img convert -f vhdx -O raw {} image.raw", "vhdxfile"},
    {"a Parallels image", kConvertParallels, "WithoutFreeSpace"},
    {"a Parallels image", kConvertParallels, "WithouFreSpacExt"},
    {"an OVA or tar archive", "tar -xf {}", "ustar", 257},
    {"a zip archive", "unzip {}", "PK\x03\x04"},
    {"a 7z archive", "7z x {}", "7z\xbc\xaf\x27\x1c"},
    {"an xz file", "xz -dc {} > image", "\xfd\x37zXZ\0"sv},
    {"a gzip file", "gzip -dc {} > image", "\x1f\x8b\x08"},
    {"a zstd file", kDecompressZstd, "\x28\xb5\x2f\xfd"},
    {"a zstd file", kDecompressZstd, "\x50\x2a\x4d\x18"},  // The skippable frame of pzstd.
    {"a bzip2 file", "bzip2 -dc {} > image", "1AY&SY", 4},
    {"an lz4 file", "lz4 -dc {} > image", "\x04\x22\x4d\x18"},
    {"an lzop file", "lzop -dc {} > image", "\x89LZO\0"sv},
});

constexpr auto kLastSectorSignatures = std::to_array<Signature>({
    {"a VHD image", kConvertVhd, "conectix"},
    {"a DMG image", "qemu-img convert -f dmg -O raw {} image.raw", "koly\0\0\0\x04"sv},
});

Result<void> check_sector(std::string_view path, std::string_view sector,
                          std::span<const Signature> signatures) {
  for (const Signature& signature : signatures) {
    if (sector.substr(std::min(signature.offset, sector.size())).starts_with(signature.magic)) {
      const std::string file = path == "-" ? "FILE" : quote_shell_word(path);
      return make_error(ErrorCode::InvalidArgument,
                        "'{}' looks like {}, which needs `{}`; to import its bytes unchanged as a "
                        "raw image, pass --format raw",
                        path, signature.description,
                        fmt::format(fmt::runtime(signature.command), file));
    }
  }
  return {};
}

}  // namespace

Result<void> check_raw_signature(std::string_view path, std::string_view first_sector,
                                 std::string_view last_sector) {
  FIRN_RETURN_IF_ERROR(check_sector(path, first_sector, kFirstSectorSignatures));
  return check_sector(path, last_sector, kLastSectorSignatures);
}

}  // namespace firn
