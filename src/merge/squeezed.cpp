#include "merge/squeezed.h"

#include <zstd.h>
#include <memory>

#include "base/check.h"

namespace patchcensus {
namespace {

constexpr size_t least_worthwhile_bytes = 256;
constexpr size_t greatest_ratio = 32;

std::string compress(std::string_view bytes) {
  thread_local const auto context = [] {
    std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> made(ZSTD_createCCtx(), ZSTD_freeCCtx);
    // Looking for repeats is slow and finds few, so it gets the least that zstd allows.
    ZSTD_CCtx_setParameter(made.get(), ZSTD_c_compressionLevel, 1);
    ZSTD_CCtx_setParameter(made.get(), ZSTD_c_hashLog, 6);
    ZSTD_CCtx_setParameter(made.get(), ZSTD_c_minMatch, 7);
    return made;
  }();
  std::string room(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), room.data(), room.size(), bytes.data(), bytes.size());
  CHECK(!ZSTD_isError(size), "zstd failed: {}", ZSTD_getErrorName(size));
  room.resize(size);
  return room;
}

}  // namespace

void write_squeezed(Writer& out, std::string_view column) {
  const std::string squeezed = column.size() < least_worthwhile_bytes ? "" : compress(column);
  const bool is_usable =
      squeezed.size() < column.size() && column.size() <= greatest_ratio * squeezed.size();
  out.text(is_usable ? squeezed : column);
  out.number(is_usable ? column.size() : 0);
}

std::string read_squeezed(Reader& in) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::string_view bytes = in.text();
  std::string column(in.number_up_to(greatest_ratio * bytes.size()), '\0');
  if (column.empty()) return std::string(bytes);
  in.require(ZSTD_decompressDCtx(context.get(), column.data(), column.size(), bytes.data(),
                                 bytes.size()) == column.size());
  return column;
}

}  // namespace patchcensus
