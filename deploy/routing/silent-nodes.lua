-- Closes the sessions of a node that has stopped answering, so that they do not fill their clients' pools.
-- `on-marked-down shutdown-sessions` would also close them when a node answers 503, as in a drain or a store stall.

local CHECK_PERIOD_MS = 100
-- After HAProxy has stopped sending it connections, an overloaded node answers within this time.
local SILENCE_TIMEOUT_MS = 1500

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

core.register_task(function()
  ---@type table<string, integer>
  local silence_ms = {}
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
