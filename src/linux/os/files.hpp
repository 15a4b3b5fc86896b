// Bounded reads and atomic writes of small files. Every function throws std::system_error that names the
// path.
#pragma once

#include <string>
#include <string_view>

#include "base/types.hpp"

namespace vento {

enum class FileOwner : std::uint8_t {
  /// If root writes the file, it gets the owner of its directory, or if that is root, of the replaced file.
  kInherited,
  /// For content that the owner of the directory may have no permission to read.
  kCaller,
};

/// Returns at most the first `max_size` bytes.
std::string read_file_prefix(const std::string& path, std::size_t max_size);
/// Fails with EFBIG if the file has more than `max_size` bytes.
std::string read_file(const std::string& path, std::size_t max_size);
/// After a crash or a power loss the file has either its old or its new content. Its mode is 0600.
void replace_file(const std::string& path, ByteSpan content, FileOwner owner = FileOwner::kInherited);
/// Creates the missing ancestors of `path`, with mode 0700.
void create_parent_directories(const std::string& path);

}  // namespace vento
