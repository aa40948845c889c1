#include "base/compression.h"

#include <zstd_errors.h>
#include <algorithm>
#include <new>

#include "base/check.h"

namespace patchcensus {

Compressor::Compressor(int level, std::initializer_list<std::pair<ZSTD_cParameter, int>> settings)
    : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (!context_) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, level);
  for (const auto& [name, value] : settings) ZSTD_CCtx_setParameter(context_.get(), name, value);
}

std::string_view Compressor::compress(const void* bytes, size_t size_bytes) {
  room_.resize(std::max(room_.size(), ZSTD_compressBound(size_bytes)));
  const size_t size = ZSTD_compress2(context_.get(), room_.data(), room_.size(), bytes, size_bytes);
  if (ZSTD_getErrorCode(size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  CHECK(ZSTD_isError(size) == 0, "zstd failed: {}", ZSTD_getErrorName(size));
  return {room_.data(), size};
}

bool decompress(std::string_view compressed, void* into, size_t size_bytes) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  return ZSTD_decompressDCtx(context.get(), into, size_bytes, compressed.data(),
                             compressed.size()) == size_bytes;
}

}  // namespace patchcensus
