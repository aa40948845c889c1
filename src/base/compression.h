// zstd, for all that we store or send compressed.
#pragma once

#include <zstd.h>
#include <cstddef>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace patchcensus {

// Setting one up costs more than a short input does, so each thread keeps its own.
class Compressor {
 public:
  explicit Compressor(int level,
                      std::initializer_list<std::pair<ZSTD_cParameter, int>> settings = {});

  // The answer lasts until the next call.
  [[nodiscard]] std::string_view compress(const void* bytes, size_t size_bytes);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::string room_;
};

// False unless `compressed` holds exactly that many bytes.
[[nodiscard]] bool decompress(std::string_view compressed, void* into, size_t size_bytes);

}  // namespace patchcensus
