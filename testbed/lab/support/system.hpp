// System calls that the lab's workers share.
#pragma once

#include <cerrno>
#include <string>
#include <system_error>

namespace vento::lab {

/// Returns `result`, or throws std::system_error for `errno` if it is negative.
template <typename Result>
Result check_result(Result result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(const std::string& path, int flags);
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  void write_all(std::string_view text) const;

 private:
  int descriptor_;
};

/// Sockets that the calling thread opens from now on belong to the network namespace at `path`.
void enter_namespace(const std::string& path);

/// Returns false if the process lacks CAP_NET_ADMIN on the host, so that net.core.rmem_max limits the size.
bool set_receive_buffer_size(int socket, int byte_count);
/// Without CAP_NET_ADMIN on the host, net.core.wmem_max limits the size.
void set_send_buffer_size(int socket, int byte_count);

}  // namespace vento::lab
