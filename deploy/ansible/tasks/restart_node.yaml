# The program is installed only now, so that a node which restarts by itself keeps its program until its turn.
- name: Install the program, and restart the node
  ansible.builtin.shell: |
    set -eu
    program={{ settings.installed_program | quote }}
    temporary_path=$program.{{ inventory_hostname | quote }}.tmp
    cp "$program.next" "$temporary_path"
    sync "$temporary_path"
    mv "$temporary_path" "$program"
    {{ settings.restart_command }}
  become: "{{ settings.become }}"
  register: restart
  ignore_unreachable: true

- name: Wait until the node is ready
  ansible.builtin.uri:
    url: "{{ shiftkv_public_url | default(public_urls[identity.node_id]) }}/readyz"
    ca_path: "{{ lookup('env', 'SHIFTKV_CA_FILE') or omit }}"
    timeout: 2
  register: readiness
  when: awaits_readiness and restart is not unreachable
  until: readiness.status == 200
  retries: "{{ settings.ready_attempts }}"
  delay: 1
  ignore_errors: true
  delegate_to: localhost
