#include "raster/tar_file.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "raster/files/side_files.h"
#include "raster/gdal.h"

namespace patchcensus {
namespace {

// The layout is that of "ustar Interchange Format" in POSIX's description of pax.
constexpr size_t block_bytes = 512;
constexpr size_t longest_plain_name = 100;

std::string read_at(const File& file, uint64_t offset, size_t count) {
  std::string bytes(count, '\0');
  if (GDAL(VSIFSeekL)(file.get(), offset, SEEK_SET) != 0) return "";
  bytes.resize(GDAL(VSIFReadL)(bytes.data(), 1, count, file.get()));
  return bytes;
}

// In octal digits, or in bytes if it is too large for those.
uint64_t number_in(const std::string& field) {
  if ((field[0] & 0x80) == 0) return std::strtoull(field.c_str(), nullptr, 8);
  uint64_t value = 0;
  for (const uint8_t byte : field.substr(1)) value = value << 8 | byte;
  return value;
}

// Old writers added the bytes as signed numbers.
bool has_right_sum(std::string header) {
  const auto stated = static_cast<int64_t>(number_in(header.substr(148, 8)));
  header.replace(148, 8, 8, ' ');
  int64_t as_unsigned = 0;
  int64_t as_signed = 0;
  for (const char byte : header) {
    as_unsigned += static_cast<uint8_t>(byte);
    as_signed += static_cast<int8_t>(byte);
  }
  return stated == as_unsigned || stated == as_signed;
}

// A pax header may give the next member a long name, which GDAL then cuts short.
Result<> check_long_name(const std::string& archive, const std::string& records) {
  constexpr std::string_view key = " path=";
  const size_t at = records.find(key);
  if (at == records.npos) return {};
  const size_t start = at + key.size();
  const std::string name = records.substr(start, records.find('\n', start) - start);
  const bool matters = is_side_file(name) ? side_file_matters(name)
                                          : name.ends_with(".prj") || name.ends_with(".tif") ||
                                                name.ends_with(".tiff");
  if (name.size() <= longest_plain_name || !matters) return {};
  const std::string member = fmt::format("/vsitar/{{{}}}/{}", archive, name);
  if (VSIStatBufL facts; GDAL(VSIStatL)(member.c_str(), &facts) == 0) return {};
  return fail(Problem::bad_input, "GDAL cannot read a name as long as {} in {}; unpack it first.",
              name, without_remote_prefix(archive));
}

// Whether they lead to the block of zeros that ends the archive.
Result<bool> follow_headers(const std::string& archive, const File& file) {
  constexpr uint64_t most_bytes = uint64_t{1} << 60;
  constexpr uint64_t most_pax_bytes = 1 << 16;
  for (uint64_t at = 0; at < most_bytes;) {
    const std::string header = read_at(file, at, block_bytes);
    if (header.size() < block_bytes) return false;
    if (header.find_first_not_of('\0') == header.npos) return true;
    if (!has_right_sum(header)) return false;
    const uint64_t size = std::min(number_in(header.substr(124, 12)), most_bytes);
    at += block_bytes;
    if (header[156] == 'x') {
      TRY(check_long_name(archive, read_at(file, at, std::min(size, most_pax_bytes))));
    }
    at += (size + block_bytes - 1) / block_bytes * block_bytes;
  }
  return false;
}

}  // namespace

Result<> check_tar_file(const std::string& archive) {
  const ErrorTrap trap;
  File file = open_file(archive);
  const bool is_gzipped = file && read_at(file, 0, 2) == "\x1f\x8b";
  if (is_gzipped) file = open_file("/vsigzip/" + archive);
  if (!file) return {};  // Opening a member has said why.
  TRY_ASSIGN(const bool has_end, follow_headers(archive, file));
  // GDAL compares the checksum once it has inflated the last byte.
  for (std::string rest(1 << 16, '\0');
       is_gzipped && GDAL(VSIFReadL)(rest.data(), 1, rest.size(), file.get()) > 0;) {
  }
  if (has_end && !trap.sprung()) return {};
  return fail(Problem::bad_input,
              "{} is cut short or damaged; fetch it again, or unpack it if tar finds it whole.",
              without_remote_prefix(archive));
}

}  // namespace patchcensus
