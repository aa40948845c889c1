// A summary as it travels between workers. docs/formats.md gives the layout.
#pragma once

#include "base/bytes.h"
#include "grid/summary.h"

namespace patchcensus {

// A class or no_data.
inline void write_code(Writer& out, Code code) {
  out.signed_number(code);
}
[[nodiscard]] inline Code read_code(Reader& in) {
  const int64_t code = in.signed_number();
  return in.require(code >= min_code && code <= no_data) ? static_cast<Code>(code) : no_data;
}

void write(Writer& out, const Rect& rect);
[[nodiscard]] Rect read_rect(Reader& in);

void write(Writer& out, const Patch& patch, const Rect& within);
[[nodiscard]] Patch read_patch(Reader& in, const Rect& within);

// Requires: its open patches are numbered as close_enclosed_patches leaves them.
void write(Writer& out, const Summary& summary);

// If `in` is still ok afterwards, the summary is safe to merge: its rims have the right lengths
// for a region of `bounds`, and point at patches that exist.
[[nodiscard]] Summary read_summary(Reader& in, const Rect& bounds);

}  // namespace patchcensus
