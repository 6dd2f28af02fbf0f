-- Closes the sessions of a node that has stopped answering, so that they do not fill their clients' pools.
-- `on-marked-down shutdown-sessions` would also close them when a node answers 503, as in a drain or a store stall.

local CHECK_PERIOD_MS = 100
-- After HAProxy has stopped sending it connections, an overloaded node answers within this time.
local SILENCE_TIMEOUT_MS = 1500
local PROBE_PERIOD_MS = 250
local PROBE_TIMEOUT_SECONDS = 15

---@type table<string, integer>
local silence_ms = {}

---@param backend_name string
---@return integer
local function count_healthy_servers(backend_name)
  return core.backends[backend_name]:get_stats().act
end

---@param server Server
---@return boolean
local function is_silent(server)
  local stats = server:get_stats()
  return stats.status:find("^DOWN") ~= nil and (stats.check_status or ""):find("TOUT$") ~= nil
end

-- An open socket would keep the previous process running after a reload.
---@return boolean
local function is_running()
  return core.get_info().Stopping == 0
end

---@param socket Socket
---@param host string
---@return boolean has_response
local function send_probe(socket, host)
  local line = socket:send("HEAD /health HTTP/1.1\r\nHost: " .. host .. "\r\n\r\n")
  while line and line ~= "" do
    line = socket:receive("*l")
  end
  return line == ""
end

-- A node at its connection limit accepts no health check, but still answers on an established connection.
---@param name string
---@param server Server
local function probe_server(name, server)
  while is_running() do
    local socket = core.tcp()
    socket:settimeout(PROBE_TIMEOUT_SECONDS)
    if socket:connect(server:get_addr()) then
      while is_running() and send_probe(socket, name) do
        silence_ms[name] = 0
        core.msleep(PROBE_PERIOD_MS)
      end
    end
    socket:close()
    core.msleep(PROBE_PERIOD_MS)
  end
end

core.register_init(function()
  for name, server in pairs(core.backends.flotilla.servers) do
    core.register_task(function() probe_server(name, server) end)
  end
end)

core.register_task(function()
  while true do
    core.msleep(CHECK_PERIOD_MS)
    -- While most nodes fail the strict check, silent ones still get connections, and may only be overloaded.
    local is_strict = 2 * count_healthy_servers("flotilla") >= math.max(count_healthy_servers("ready"), 1)
    for name, server in pairs(core.backends.flotilla.servers) do
      silence_ms[name] = is_strict and is_silent(server) and (silence_ms[name] or 0) + CHECK_PERIOD_MS or 0
      if silence_ms[name] >= SILENCE_TIMEOUT_MS then
        server:shut_sess()
        core.backends.ready.servers[name]:shut_sess()
      end
    end
  end
end)
